#include "cli/commands.h"

namespace driftless {

void add_node_command(CLI::App& /*app*/) {}

}  // namespace driftless
