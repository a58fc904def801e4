#include "cli/commands.h"

namespace driftless {

void add_search_command(CLI::App& /*app*/) {}

}  // namespace driftless
