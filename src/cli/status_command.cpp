#include "cli/commands.h"

namespace driftless {

void add_status_command(CLI::App& /*app*/) {}

}  // namespace driftless
