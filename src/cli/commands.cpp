#include "cli/commands.h"

#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "cli/argument_parsing.h"
#include "cli/standard_streams.h"
#include "common/text.h"

namespace driftless {

void exit_on_error(const Status& status) {
  if (!status) {
    print_diagnostic("error: {}\n", make_printable(status.error().message));
    throw CLI::RuntimeError(1);
  }
}

int run_command_line(int argc, char** argv) {
  // Servers and the load generator hold thousands of connections.
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);

  CLI::App app("Exact semantic search that detects and repairs embedding drift", "driftless");
  app.set_version_flag("--version", DRIFTLESS_VERSION);
  app.require_subcommand(1);
  add_model_commands(app);
  add_cluster_commands(app);
  add_node_command(app);
  add_gateway_command(app);
  add_controller_command(app);
  add_load_command(app);
  add_backup_command(app);
  add_restore_command(app);
  add_repository_commands(app);
  add_erase_command(app);
  add_search_command(app);
  add_searches_command(app);
  add_selection_commands(app);
  add_schema_commands(app);
  add_document_command(app);
  add_status_command(app);
  add_drift_command(app);
  add_space_commands(app);
  add_nodes_commands(app);
  add_shards_commands(app);
  add_fault_command(app);
  add_security_commands(app);
  add_bench_commands(app);
  try {
    parse_arguments(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    if (const int exit_code = app.exit(error); exit_code != 0) {
      return exit_code;
    }
  } catch (const std::exception& error) {  // From a library, such as a missing field in a JSON response.
    print_diagnostic("error: {}\n", error.what());
    return 1;
  }
  if (const Status status = flush_standard_output(); !status) {
    print_diagnostic("error: {}\n", status.error().message);
    return 1;
  }
  return 0;
}

}  // namespace driftless
