// Measures real controllers and a real etcd against many members that exist only as control clients.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <thread>

#include "../../tests/unit/controller/ideal_replicas.h"
#include "cli/local_cluster/layout.h"
#include "common/files/file.h"
#include "common/json.h"
#include "embedding/model/model_builder.h"
#include "membership/control_client.h"
#include "membership/etcd_client.h"
#include "proto/admin.pb.h"
#include "rpc/client.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

// Its passage counts change in every heartbeat, as they do under writes.
class SimulatedMember {
 public:
  SimulatedMember(const std::string& name, proto::MemberRole role, const Manifest& manifest, EventLoop& loop,
                  const RpcCredentials& credentials)
      : client({.name = name,
                .role = role,
                .controller_addresses = manifest.list_addresses("controller"),
                .data_directory = std::filesystem::path(manifest.options.directory) / name,
                .credentials = credentials,
                .collect_report = [this, name] { return collect_report(name); },
                .on_view =
                    [this](const ClusterViewPointer& /*view*/, std::span<const ShardId> shards) {
                      if (!shards.empty()) {
                        client.request_heartbeat();
                      }
                    }}),
        server_(loop, credentials) {
    std::filesystem::create_directories(std::filesystem::path(manifest.options.directory) / name);
    client.register_methods(server_);
    DRIFTLESS_CHECK(client.start(server_.listen("127.0.0.1:0").value()));
  }

  ControlClient client;

 private:
  proto::MemberReport collect_report(const std::string& name) {
    const ClusterViewPointer view = client.get_view();
    proto::MemberReport report = view ? make_ideal_report(*view, name, 1) : proto::MemberReport();
    for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
      replica.set_passage_count(++passage_count_);
    }
    return report;
  }

  RpcServer server_;
  uint64_t passage_count_ = 0;
};

double read_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  const bool is_readable = clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0;
  return is_readable ? static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9 : 0;
}

class Benchmark {
 public:
  explicit Benchmark(Manifest manifest) : manifest_(std::move(manifest)) {
    for (const ProcessEntry& process : manifest_.processes) {
      if (process.role == "etcd" || process.role == "controller") {
        processes_[process.name] = spawn_detached(process.argv, process.log_file).value();
      }
    }
    wait_until([&] { return fetch_state().has_value(); });
  }

  ~Benchmark() {
    loop_.stop();
    members_.clear();
    for (const auto& [name, process] : processes_) {
      std::ignore = terminate_processes({&process, 1}, 0s);
    }
  }

  void run_scenarios() {
    measure_scenario("start", [&] {
      for (const ProcessEntry& process : manifest_.processes) {
        if (process.role == "node" || process.role == "gateway") {
          members_.try_emplace(process.name, process.name,
                               process.role == "node" ? proto::ROLE_NODE : proto::ROLE_GATEWAY, manifest_,
                               loop_, credentials_);
        }
      }
      wait_until([&] {
        const ClusterViewPointer view = members_.at("gateway-0").client.get_view();
        return view && std::ranges::all_of(view->routes, [](const proto::ShardRoute& route) {
                 return !route.replicas().empty() &&
                        std::ranges::all_of(route.replicas(), &proto::ReplicaRoute::is_serving);
               });
      });
    });
    measure_scenario("steady state", [] { std::this_thread::sleep_for(10s); });
    measure_scenario("model upgrade", [&] {
      proto::UpgradeRequest request;
      request.set_bundle(std::string(create_seeded_model(1)->get_bytes()));
      DRIFTLESS_CHECK(rpc_.call_blocking<proto::CommandResponse>(active_address_, request, 30s));
      wait_until([&] {
        return fetch_state()
            .map([](const auto& state) { return state.at("upgrade").is_null(); })
            .value_or(false);
      });
    });
    const std::string active_name(fetch_state().value().at("active_controller").as_string());
    measure_scenario("controller killed", [&] {
      DRIFTLESS_CHECK(kill(processes_.at(active_name).pid, SIGKILL) == 0);
      wait_until([&] { return fetch_state().has_value(); });
    });
    measure_scenario("one node dead", [&] { stop_nodes(0, 1); });
    measure_scenario("10% of nodes dead", [&] { stop_nodes(1, manifest_.options.node_count / 10); });
  }

 private:
  static void wait_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = Clock::now() + 120s; !condition(); std::this_thread::sleep_for(50ms)) {
      if (Clock::now() > deadline) {
        throw std::runtime_error("a scenario did not finish in 120 s");
      }
    }
  }

  Result<boost::json::value> fetch_state() {
    for (const std::string& address : manifest_.list_addresses("controller")) {
      if (const auto state =
              rpc_.call_blocking<proto::ClusterStateResponse>(address, proto::ClusterStateRequest(), 2s)) {
        active_address_ = address;
        return parse_json(state->json());
      }
    }
    return make_error(ErrorCode::kUnavailable, "no controller is active");
  }

  // Stops one node in each of these groups, and waits until no activated epoch has one of them in sync.
  void stop_nodes(uint32_t first_group, uint32_t group_count) {
    std::set<std::string> names;
    for (uint32_t group = first_group; group < first_group + group_count; ++group) {
      members_.at(*names.insert(fmt::format("node-{}", group * manifest_.options.replica_count)).first)
          .client.stop();
    }
    const auto is_replaced = [&](const auto& entry) {
      const proto::ShardConfiguration& configuration = entry.second.configuration();
      return is_activated(configuration) &&
             std::ranges::none_of(list_serving_nodes(configuration),
                                  [&](const auto& node) { return names.contains(node); });
    };
    stopped_names_.insert(names.begin(), names.end());
    wait_until([&] {
      return std::ranges::all_of(members_, [&](const auto& member) {
        return stopped_names_.contains(member.first) ||
               std::ranges::all_of(member.second.client.get_view()->assignments, is_replaced);
      });
    });
  }

  void measure_scenario(std::string_view name, const std::function<void()>& run) {
    const auto read_cpu = [&] {
      return std::array{read_cpu_seconds(processes_["controller-0"].pid),
                        read_cpu_seconds(processes_["controller-1"].pid)};
    };
    const EtcdRevision start_revision = etcd_->commit({}).value();
    const auto start_cpu = read_cpu();
    const TimePoint start_time = Clock::now();
    run();
    const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
    const auto end_cpu = read_cpu();
    fmt::print("{:<18} seconds={:.2f} etcd_transactions={} controller_cores={:.2f}\n", name, seconds,
               etcd_->commit({}).value() - start_revision,
               std::max(end_cpu[0] - start_cpu[0], end_cpu[1] - start_cpu[1]) / seconds);
  }

  const Manifest manifest_;
  EventLoop loop_{"benchmark"};
  RpcCredentials credentials_;
  RpcClient rpc_{loop_, credentials_};
  const std::unique_ptr<EtcdClient> etcd_ =
      EtcdClient::create(loop_, manifest_.list_addresses("etcd", "http://")).value();
  std::map<std::string, ProcessIdentity> processes_;
  std::map<std::string, SimulatedMember> members_;
  std::set<std::string> stopped_names_;
  std::string active_address_;
};

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) try {
  using namespace driftless;
  LocalClusterOptions options{.shard_count = 400, .node_count = 400, .gateway_count = 16};
  std::filesystem::path binary = "build/driftless";
  CLI::App app("Measures the control plane with simulated nodes and gateways");
  app.add_option("--directory", options.directory, "A directory to create")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--binary", binary)->capture_default_str();
  app.add_option("--shards", options.shard_count)->capture_default_str();
  app.add_option("--nodes", options.node_count)->check(CLI::Range(12, 1000))->capture_default_str();
  app.add_option("--base-port", options.base_port)->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::err);
  std::filesystem::create_directories(std::filesystem::path(options.directory) / "logs");
  DRIFTLESS_CHECK(write_file_atomically(get_model_path(options), get_default_model()->get_bytes()));
  Benchmark(plan_layout(options, std::nullopt, {binary, find_etcd_executable().value()}).value())
      .run_scenarios();
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
