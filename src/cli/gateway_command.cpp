#include "cli/commands.h"

namespace driftless {

void add_gateway_command(CLI::App& /*app*/) {}

}  // namespace driftless
