#include "cli/commands.h"

namespace driftless {

void add_load_command(CLI::App& /*app*/) {}

}  // namespace driftless
