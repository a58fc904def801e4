#include "cli/commands.h"

namespace driftless {

void add_bench_commands(CLI::App& /*app*/) {}

}  // namespace driftless
