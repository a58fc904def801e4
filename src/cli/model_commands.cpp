#include "cli/commands.h"

namespace driftless {

void add_model_commands(CLI::App& /*app*/) {}

}  // namespace driftless
