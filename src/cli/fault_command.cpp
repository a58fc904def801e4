#include "cli/commands.h"

namespace driftless {

void add_fault_command(CLI::App& /*app*/) {}

}  // namespace driftless
