#include "cli/commands.h"

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "common/text.h"

namespace driftless {
namespace {

// Returns the arguments in the reverse order, as CLI::App::parse expects. `--flag=` becomes `--flag` and an
// empty argument, because CLI11 would take the next argument as its value.
std::vector<std::string> list_arguments(int argc, char** argv) {
  std::vector<std::string> arguments;
  bool has_only_positionals = false;
  for (const std::string_view argument : std::vector<std::string_view>(argv + 1, argv + argc)) {
    has_only_positionals |= argument == "--";
    if (!has_only_positionals && argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      arguments.emplace_back(argument.substr(0, argument.size() - 1));
      arguments.emplace_back();
    } else {
      arguments.emplace_back(argument);
    }
  }
  std::ranges::reverse(arguments);
  return arguments;
}

}  // namespace

void exit_on_error(const Status& status) {
  if (!status) {
    fmt::print(stderr, "error: {}\n", make_printable(status.error().message));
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
  add_erase_command(app);
  add_search_command(app);
  add_selection_commands(app);
  add_document_command(app);
  add_status_command(app);
  add_drift_command(app);
  add_space_commands(app);
  add_nodes_commands(app);
  add_fault_command(app);
  add_security_commands(app);
  add_bench_commands(app);
  try {
    app.parse(list_arguments(argc, argv));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {  // From a library, such as a missing field in a JSON response.
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
  return 0;
}

}  // namespace driftless
