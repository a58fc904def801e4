#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/servers/server_options.h"
#include "common/concurrency/thread_pool.h"
#include "node/node.h"

namespace driftless {
namespace {

struct NodeCommandOptions {
  ServerOptions server;
  size_t thread_count = get_core_count();
  std::string scan_kernel = "auto";
  size_t max_log_mebibytes = ReplicaOptions().max_retained_bytes >> 20;
  int64_t erasure_interval_s = NodeOptions().erasure_interval.count();
  bool is_repair_unthrottled = false;
  bool is_repair_copy_disabled = false;
};

Status run_node(NodeCommandOptions& command_options) {
  const Result<InstructionSet> instruction_set = parse_instruction_set(command_options.scan_kernel);
  DRIFTLESS_RETURN_IF_ERROR(instruction_set);
  ServerOptions& server = command_options.server;
  DRIFTLESS_RETURN_IF_ERROR(prepare_server(server));
  const Result<std::unique_ptr<Node>> node = Node::start({
      .name = server.name,
      .zone = server.zone,
      .listen_address = server.listen_address,
      .advertised_address = server.advertised_address,
      .controller_addresses = server.controller_addresses,
      .data_directory = server.data_directory,
      .model_path = server.model_path,
      .credentials = {.tls = server.tls},
      .scan = {.thread_count = command_options.thread_count, .instruction_set = *instruction_set},
      .replication = {.max_retained_bytes = command_options.max_log_mebibytes << 20},
      .erasure_interval = std::chrono::seconds(command_options.erasure_interval_s),
      .is_repair_throttled = !command_options.is_repair_unthrottled,
      .may_copy_vectors = !command_options.is_repair_copy_disabled,
  });
  DRIFTLESS_RETURN_IF_ERROR(node);
  return serve_until_terminated(server);
}

}  // namespace

void add_node_command(CLI::App& app) {
  auto options = std::make_shared<NodeCommandOptions>();
  CLI::App& command = *app.add_subcommand("node", "Run a node, which hosts shard replicas");
  add_member_options(command, options->server);
  command
      .add_option("--node-threads", options->thread_count, "Threads that scan; the default is one per core")
      ->check(CLI::Range(1, 1024));
  command.add_option("--scan-kernel", options->scan_kernel, "auto, avx512-vnni, avx2 or portable")
      ->envname("DRIFTLESS_SCAN_KERNEL")
      ->capture_default_str();
  command
      .add_option("--max-log-mib", options->max_log_mebibytes,
                  "Log kept per shard for a replica that lags; beyond it, the replica gets a snapshot")
      ->check(CLI::Range(1, 1 << 20))
      ->capture_default_str();
  command
      .add_option("--erasure-interval-seconds", options->erasure_interval_s,
                  "Longest time between two erasures of deleted passages from the files")
      ->check(CLI::Range(int64_t{1}, options->erasure_interval_s))
      ->capture_default_str();
  command.add_flag("--no-repair-throttle", options->is_repair_unthrottled,
                   "Repair at full speed, at the cost of query latency");
  command.add_flag("--no-repair-copy", options->is_repair_copy_disabled,
                   "Repair by re-embedding only, and never by copying from another replica");
  command.callback([options] { exit_on_error(run_node(*options)); });
}

}  // namespace driftless
