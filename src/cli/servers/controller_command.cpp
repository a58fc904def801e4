#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/servers/server_options.h"
#include "controller/controller.h"
#include "membership/initial_model.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

struct ControllerArguments {
  ServerOptions server;
  ControllerOptions controller;
  std::filesystem::path etcd_password_file;
};

Status read_password(const std::filesystem::path& path, std::string& password) {
  size_t line_count = 0;
  DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(path, [&](const InputLine& line) {
    password = line.text;
    ++line_count;
    return Status();
  }));
  if (line_count != 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} lines, expected one with the password",
                      path.string(), line_count);
  }
  return {};
}

// An erasure waits until the copy has been replaced. Replacing a symbolic link would keep its target's model.
Status resolve_model_copy_path(std::filesystem::path& path) {
  for (std::error_code error; is_symlink(path, error);) {
    // A missing target is no error, but a cycle is.
    if (!exists(path, error) && error) {
      return make_error(ErrorCode::kInvalidArgument, "--active-model-copy {} is a broken link: {}",
                        path.string(), error.message());
    }
    path = path.parent_path() / read_symlink(path);
  }
  if (!path.empty() && access((path.parent_path() / ".").c_str(), W_OK) != 0) {
    const std::error_code error(errno, std::generic_category());
    return make_error(ErrorCode::kInvalidArgument,
                      "--active-model-copy {} must be in a writable directory: {}", path.string(),
                      error.message());
  }
  if (std::error_code ignored; exists(path, ignored) && !is_regular_file(path, ignored)) {
    return make_error(ErrorCode::kInvalidArgument, "--active-model-copy {} must name a regular file",
                      path.string());
  }
  return {};
}

Status run_controller(ControllerArguments& arguments) {
  auto& [server, options, etcd_password_file] = arguments;
  if (!etcd_password_file.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(read_password(etcd_password_file, options.etcd_user.password));
  }
  DRIFTLESS_RETURN_IF_ERROR(prepare_server(server));
  for (const std::string& url : options.etcd_urls) {
    if (server.tls && !url.starts_with("https://")) {
      return make_error(ErrorCode::kInvalidArgument, "--etcd {} must be an https URL with --tls-directory",
                        url);
    }
  }
  if (!options.etcd_zones.empty() && options.etcd_zones.size() != options.etcd_urls.size()) {
    return make_error(ErrorCode::kInvalidArgument, "--etcd-zones has {} zones, but --etcd has {} URLs",
                      options.etcd_zones.size(), options.etcd_urls.size());
  }
  for (const std::string& zone : options.etcd_zones) {
    DRIFTLESS_RETURN_IF_ERROR(check_name("--etcd-zones", zone));
  }
  options.name = server.name;
  options.zone = server.zone;
  options.listen_address = server.listen_address;
  options.advertised_address = server.advertised_address;
  options.data_directory = server.data_directory;
  if (should_load_initial_model(server.model_path, server.data_directory)) {
    options.model_path = server.model_path;
  }
  DRIFTLESS_RETURN_IF_ERROR(resolve_model_copy_path(options.active_model_copy_path));
  options.credentials.tls = server.tls;
  const auto controller = Controller::start(options);
  DRIFTLESS_RETURN_IF_ERROR(controller);
  return serve_until_terminated(server);
}

// Binds a duration to a flag that counts in Unit.
template <typename Unit>
void add_duration_option(CLI::App& command, const std::string& name, Duration& value, const std::string& help,
                         uint32_t minimum) {
  command
      .add_option_function<uint32_t>(
          name, [&value](uint32_t count) { value = Unit(count); }, help)
      ->check(CLI::Range(minimum, uint32_t{1000000}))
      ->default_str(std::to_string(value / Unit(1)));
}

}  // namespace

void add_controller_command(CLI::App& app) {
  const auto arguments = std::make_shared<ControllerArguments>();
  ControllerOptions& options = arguments->controller;
  CLI::App& command =
      *app.add_subcommand("controller", "Run a controller: placement, failover and repair grants");
  add_server_options(command, arguments->server);
  command.add_option("--etcd", options.etcd_urls, "Client URL of each etcd member")
      ->delimiter(',')
      ->required();
  command.add_option("--etcd-zones", options.etcd_zones, "Zone of each etcd member, in the order of --etcd")
      ->delimiter(',');
  CLI::Option* etcd_user = command.add_option("--etcd-user", options.etcd_user.name,
                                              "User of an etcd with authentication enabled");
  etcd_user->needs(
      command
          .add_option("--etcd-password-file", arguments->etcd_password_file, "File with that user's password")
          ->needs(etcd_user));
  command.add_option("--shards", options.shard_count, "Shards of a new cluster")
      ->check(CLI::Range(uint32_t{1}, kMaxShardCount))
      ->capture_default_str();
  command.add_option("--replicas", options.replica_count, "Replicas of each shard of a new cluster")
      ->check(CLI::Range(uint32_t{1}, kMaxReplicaCount))
      ->capture_default_str();
  command.add_option("--initial-nodes", options.coordinator.initial_node_count,
                     "Nodes to wait for before the shards of a new cluster are placed (default: --replicas)");
  command.add_option(
      "--active-model-copy", options.active_model_copy_path,
      "File to overwrite with the active model when another is retired, such as that of --model");
  command.add_flag("--enable-fault-injection", options.coordinator.is_fault_injection_enabled,
                   "Accept POST /v1/faults");
  add_duration_option<std::chrono::milliseconds>(
      command, "--failure-timeout-ms", options.coordinator.failure_timeout,
      "Time without a heartbeat after which a process is dead", 500);
  add_duration_option<std::chrono::seconds>(
      command, "--rebuild-timeout-seconds", options.coordinator.rebuild_timeout,
      "Time after which a dead node's replicas are rebuilt on other nodes", 1);
  command.add_option("--repair-limit", options.coordinator.repair_limit,
                     "Replicas that may repair at once (default: 5% of all, at least 4, and all "
                     "replicas of excluded shards)");
  command.callback([arguments] { exit_on_error(run_controller(*arguments)); });
}

}  // namespace driftless
