#include "cli/commands.h"

namespace driftless {

void add_controller_command(CLI::App& /*app*/) {}

}  // namespace driftless
