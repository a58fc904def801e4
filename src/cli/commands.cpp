#include "cli/commands.h"

#include <CLI/CLI.hpp>

namespace driftless {

void exit_on_error(const Status& status) {
  if (!status) {
    fmt::print(stderr, "error: {}\n", status.error().message);
    throw CLI::RuntimeError(1);
  }
}

int run_command_line(int argc, char** argv) {
  CLI::App app("Exact semantic search that detects and repairs embedding drift", "driftless");
  app.set_version_flag("--version", DRIFTLESS_VERSION);
  app.require_subcommand(1);
  add_model_commands(app);
  add_cluster_commands(app);
  add_node_command(app);
  add_gateway_command(app);
  add_controller_command(app);
  add_load_command(app);
  add_search_command(app);
  add_status_command(app);
  add_fault_command(app);
  add_bench_commands(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace driftless
