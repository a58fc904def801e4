#include "cli/commands.h"

namespace driftless {

void add_cluster_commands(CLI::App& /*app*/) {}

}  // namespace driftless
