#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/local_cluster/lifecycle.h"
#include "controller/controller_options.h"

namespace driftless {
namespace {

// Collects the flags of `cluster up` that were given, so that the others keep their stored values.
class OptionOverrides {
 public:
  template <typename Value>
  CLI::Option* add_option(CLI::App& command, const std::string& name, Value LocalClusterOptions::*field,
                          const std::string& help) {
    CLI::Option* option = nullptr;
    if constexpr (std::is_same_v<Value, bool>) {
      option = command.add_flag(name, given_.*field, help);
    } else {
      option = command.add_option(name, given_.*field, help);
    }
    assignments_.emplace_back([this, option, field](LocalClusterOptions& options) {
      if (option->count() > 0) {
        options.*field = given_.*field;
      }
    });
    return option;
  }

  CLI::Option* add_count(CLI::App& command, const std::string& name, uint32_t LocalClusterOptions::*field,
                         const std::string& help, uint32_t maximum) {
    return add_option(command, name, field, help)
        ->check(CLI::Range(uint32_t{1}, maximum))
        ->capture_default_str();
  }

  void apply_to(LocalClusterOptions& options) const {
    for (const auto& assign : assignments_) {
      assign(options);
    }
  }

 private:
  LocalClusterOptions given_;
  std::vector<std::function<void(LocalClusterOptions&)>> assignments_;
};

void print_summary(const RunningCluster& cluster) {
  const Manifest& manifest = cluster.manifest;
  const LocalClusterOptions& options = manifest.options;
  fmt::print("The cluster is up: shards={} replicas={} nodes={}\nGateways: {}\nLogs: {}/logs\n",
             cluster.shard_count, options.replica_count, options.node_count,
             fmt::join(manifest.list_addresses("gateway", options.get_url_prefix()), " "), options.directory);
}

void add_up_command(CLI::App& cluster) {
  struct Arguments {
    ClusterUpRequest request;
    OptionOverrides overrides;
    uint32_t timeout_seconds = 600;
  };
  using Options = LocalClusterOptions;
  const auto arguments = std::make_shared<Arguments>();
  OptionOverrides& overrides = arguments->overrides;
  CLI::App& command =
      *cluster.add_subcommand("up", "Create or resume a cluster, and wait until it is verified");
  command.add_option("--directory", arguments->request.directory, "Directory for all data and logs")
      ->required();
  overrides.add_count(command, "--shards", &Options::shard_count, "Shards", kMaxShardCount);
  const CLI::Option* replicas =
      overrides.add_count(command, "--replicas", &Options::replica_count,
                          "Replicas of each shard, at most --nodes", kMaxReplicaCount);
  overrides.add_count(command, "--nodes", &Options::node_count, "Node processes", 1000);
  overrides.add_count(command, "--gateways", &Options::gateway_count, "Gateway processes", 100);
  overrides.add_count(command, "--controllers", &Options::controller_count, "Controller processes", 7);
  overrides.add_count(command, "--etcd-members", &Options::etcd_member_count, "etcd processes", 7);
  overrides
      .add_option(command, "--zones", &Options::zone_count,
                  "Zones: process I of each role is in zone-(I mod N) (default: none)")
      ->check(CLI::Range(0, 1000));
  command.add_option("--model", arguments->request.model_path,
                     "Model bundle (default: a seeded, unfitted one)");
  overrides.add_count(command, "--base-port", &Options::base_port, "First port; each process uses two",
                      65535);
  overrides
      .add_option(command, "--node-threads", &Options::node_thread_count,
                  "Scan threads of each node (default: the cores divided by --nodes)")
      ->check(CLI::Range(1, 1024));
  overrides.add_option(command, "--enable-fault-injection,!--disable-fault-injection",
                       &Options::is_fault_injection_enabled, "Accept POST /v1/faults");
  overrides.add_option(command, "--tls", &Options::uses_tls,
                       "Require TLS and API keys of clients, with certificates in DIR/tls");
  overrides.add_option(command, "--insecure", &Options::is_insecure,
                       "No TLS between the processes: every local user can bypass the API keys");
  for (const auto& [role, field] :
       {std::pair("node", &Options::node_arguments), std::pair("gateway", &Options::gateway_arguments),
        std::pair("controller", &Options::controller_arguments)}) {
    overrides
        .add_option(
            command, fmt::format("--{}-argument", role), field,
            fmt::format("Extra argument of each {0}, as in --{0}-argument=--flag=value; repeatable", role))
        ->allow_extra_args(false);
  }
  command.add_option("--timeout-seconds", arguments->timeout_seconds, "Longest wait")->capture_default_str();

  command.callback([arguments, replicas] {
    arguments->request.timeout = std::chrono::seconds(arguments->timeout_seconds);
    arguments->request.apply_flags = [&](Options& options, bool is_new) {
      arguments->overrides.apply_to(options);
      for (auto* extra_arguments :
           {&options.node_arguments, &options.gateway_arguments, &options.controller_arguments}) {
        std::erase(*extra_arguments, "");
      }
      if (is_new && replicas->count() == 0) {
        options.replica_count = std::min(options.replica_count, options.node_count);
      }
    };
    exit_on_error(start_cluster(arguments->request).map(print_summary));
  });
}

void add_start_command(CLI::App& cluster) {
  struct Arguments {
    std::filesystem::path directory;
    std::string name;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *cluster.add_subcommand("start", "Start one stopped process again");
  command.add_option("--directory", arguments->directory, "Directory of the cluster")->required();
  command.add_option("name", arguments->name, "Name in cluster.json, such as node-0")->required();
  command.callback([arguments] {
    exit_on_error(
        start_named_process(arguments->directory, arguments->name).map([](const ProcessEntry& process) {
          fmt::print("Started {} with PID {}\n", process.name, process.pid);
        }));
  });
}

void add_down_command(CLI::App& cluster) {
  const auto directory = std::make_shared<std::filesystem::path>();
  CLI::App& command = *cluster.add_subcommand("down", "Stop every process, and keep the data");
  command.add_option("--directory", *directory, "Directory of the cluster")->required();
  command.callback([directory] {
    exit_on_error(stop_cluster(*directory));
    fmt::print("The cluster is down. Its data stays in {}\n", directory->string());
  });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand(
      "cluster", "Run a whole cluster on this machine, or finalize the upgrade of any cluster");
  cluster.require_subcommand(1);
  add_up_command(cluster);
  add_start_command(cluster);
  add_down_command(cluster);
  add_finalize_upgrade_command(cluster);
}

}  // namespace driftless
