// Measures a real controller and etcd under the heartbeats of simulated nodes and gateways. Each has its own
// connection, listener and view, and its replicas follow every configuration at once. etcd must be empty.
#include <google/protobuf/wire_format_lite.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "../../tests/unit/controller/ideal_replicas.h"
#include "common/elapsed_time.h"
#include "common/json.h"
#include "controller/controller.h"
#include "membership/heartbeat_timeout.h"
#include "membership/report_encoder.h"
#include "proto/admin.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr size_t kZoneCount = 3;

// What the members share. They run on one loop.
struct Fleet {
  EventLoop loop{"members"};
  RpcCredentials credentials;
  std::string controller_address;
  // A gateway's. It stands in for the members and commits in the stored view of each node.
  const ClusterView* full_view = nullptr;
  std::vector<double> heartbeat_latencies_ms;
  size_t failed_heartbeat_count = 0;
  std::string known_decisions;
  TimePoint known_decisions_time;

  // Returns the part of a complete report that is the same for all members, serialized.
  const std::string& get_known_decisions() {
    if (Clock::now() > known_decisions_time + 1s) {
      proto::HeartbeatRequest request;
      full_view->add_known_decisions(nullptr, request);
      known_decisions = request.SerializeAsString();
      known_decisions_time = Clock::now();
    }
    return known_decisions;
  }
};

// Returns a HeartbeatResponse, or its ViewUpdate, without the members and the commits. One thread could not
// parse those for all members.
std::string omit_cluster_wide_fields(std::string_view message, bool is_update = false) {
  using Wire = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  std::string output;
  // NOLINTNEXTLINE(bugprone-infinite-loop): each iteration reads a new tag.
  for (int begin = 0; const uint32_t tag = input.ReadTag(); begin = input.CurrentPosition()) {
    const int number = Wire::GetTagFieldNumber(tag);
    if (std::string update; !is_update && number == proto::HeartbeatResponse::kUpdateFieldNumber &&
                            Wire::ReadBytes(&input, &update)) {
      proto::HeartbeatResponse response;
      response.mutable_update()->ParseFromString(omit_cluster_wide_fields(update, true));
      output += response.SerializeAsString();
    } else if (Wire::SkipField(&input, tag) &&
               (!is_update || (number != proto::ViewUpdate::kMembersFieldNumber &&
                               number != proto::ViewUpdate::kCommitsFieldNumber))) {
      output += message.substr(begin, input.CurrentPosition() - begin);
    }
  }
  return output;
}

class SimulatedMember {
 public:
  SimulatedMember(Fleet& fleet, proto::MemberRole role, size_t index) : fleet_(fleet) {
    member_.set_name(fmt::format("{}-{}", role == proto::ROLE_NODE ? "node" : "gateway", index));
    member_.set_role(role);
    member_.set_zone(fmt::format("zone-{}", index % kZoneCount));
    member_.set_is_alive(true);
    server_.register_notification<proto::HeartbeatPrompt>([this](const proto::HeartbeatPrompt& prompt) {
      round_ = prompt.round();
      send_heartbeat();
    });
    member_.set_address(server_.listen("127.0.0.1:0").value());
    fleet.loop.post_after(200us * (index % 1000),
                          [this] { fleet_.loop.post_periodically(200ms, [this] { send_heartbeat(); }); });
  }

  const proto::Member& get_member() const { return member_; }
  const ClusterView& get_view() const { return view_; }
  void stop() { is_running_ = false; }

 private:
  void send_heartbeat() {
    has_pending_prompt_ = is_waiting_;
    if (!is_running_ || std::exchange(is_waiting_, true)) {
      return;
    }
    proto::MemberReport report = make_ideal_report(view_, member_.name(), 1);
    // Every shard takes writes.
    ++position_;
    for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
      if (status.log().activated_epoch() != 0) {
        *status.mutable_log()->mutable_applied() =
            encode_log_point({Epoch{status.log().activated_epoch()}, LogPosition{position_}});
      }
    }
    proto::HeartbeatRequest request = encoder_.encode_report(std::move(report));
    *request.mutable_member() = member_;
    request.set_incarnation(1);
    request.set_round(round_);
    view_.describe_in(request);
    view_.add_known_decisions(&view_, request);
    // Concatenated messages are parsed as their merger.
    const bool has_full_view = &view_ == fleet_.full_view;
    std::string payload = request.SerializeAsString();
    payload += request.base_sequence() == 0 && !has_full_view ? fleet_.get_known_decisions() : "";
    const Duration timeout = get_heartbeat_timeout(fleet_.full_view->members.size());
    client_.call_serialized(
        fleet_.controller_address, get_method_id<proto::HeartbeatRequest>(), std::move(payload), timeout,
        [this, has_full_view, start_time = Clock::now()](Result<std::string_view> reply) {
          handle_response(start_time, reply.and_then([&](std::string_view bytes) {
            return parse_message<proto::HeartbeatResponse>(has_full_view ? std::string(bytes)
                                                                         : omit_cluster_wide_fields(bytes));
          }));
        });
  }

  void handle_response(TimePoint start_time, Result<proto::HeartbeatResponse> response) {
    is_waiting_ = false;
    fleet_.heartbeat_latencies_ms.push_back(get_elapsed_seconds(start_time) * 1000);
    if (!response) {
      ++fleet_.failed_heartbeat_count;
      return;
    }
    if (!response->needs_complete_report()) {
      encoder_.acknowledge_heartbeat();
    }
    proto::ViewUpdate& update = *response->mutable_update();
    if (update.tenure() != 0) {
      view_.apply_update(update);
      fleet_.credentials.membership.set_cluster_id(view_.settings.cluster_id());
    }
    if (has_pending_prompt_ || !update.assignments().empty()) {
      send_heartbeat();
    }
  }

  Fleet& fleet_;
  proto::Member member_;
  RpcServer server_{fleet_.loop, fleet_.credentials};
  RpcClient client_{fleet_.loop, fleet_.credentials};
  ClusterView view_;
  ReportEncoder encoder_;
  uint64_t round_ = 0;
  uint64_t position_ = 0;
  bool is_running_ = true;
  bool is_waiting_ = false;
  bool has_pending_prompt_ = false;
};

double read_processor_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

class Benchmark {
 public:
  Benchmark(ControllerOptions options, size_t node_count, size_t gateway_count)
      : options_(std::move(options)) {
    options_.coordinator.initial_node_count = node_count;
    start_controller();
    run_on_loop(fleet_.loop, [&] {
      for (size_t index = 0; index < gateway_count + node_count; ++index) {
        members_.emplace_back(fleet_, index < gateway_count ? proto::ROLE_GATEWAY : proto::ROLE_NODE,
                              index < gateway_count ? index : index - gateway_count);
      }
      fleet_.full_view = &members_.front().get_view();
    });
  }

  void run(uint32_t target_shard_count) {
    run_phase(
        "first placement", [] {}, [this] { return is_settled(); });
    run_phase(
        fmt::format("splits to {} shards", target_shard_count),
        [&] { send_split_command(target_shard_count); },
        [&] {
          const ShardMap& map = fleet_.full_view->shard_map;
          return map.get_shards().size() == target_shard_count && !map.has_unfinished_split() && is_settled();
        });
    run_phase(
        "steady", [] {}, [end_time = Clock::now() + 10s] { return Clock::now() > end_time; });
    const uint64_t tenure = fleet_.full_view->tenure;
    run_phase(
        "new controller", [this] { start_controller(); },
        [&] { return fleet_.full_view->tenure != tenure && is_settled(); });
    run_phase(
        "loss of a node",
        [this] { stop_nodes([](const proto::Member& node) { return node.name() == "node-7"; }); },
        [this] { return is_settled(); });
    run_phase(
        "loss of its zone",
        [this] { stop_nodes([](const proto::Member& node) { return node.zone() == "zone-1"; }); },
        [this] { return is_settled(); });
  }

 private:
  void start_controller() {
    controller_.reset();
    controller_ = Controller::start(options_).value();
    options_.listen_address = controller_->get_address();
    run_on_loop(fleet_.loop, [this] { fleet_.controller_address = options_.listen_address; });
  }

  void send_split_command(uint32_t target_shard_count) {
    RpcClient client(fleet_.loop, fleet_.credentials);
    proto::SplitRequest request;
    request.set_target_shard_count(target_shard_count);
    const std::string& address = options_.listen_address;
    *request.mutable_ticket() =
        client.call_blocking<proto::CommandResponse>(address, proto::CommandTicketRequest(), 10s)
            .value()
            .ticket();
    DRIFTLESS_CHECK(client.call_blocking<proto::CommandResponse>(address, request, 10s));
  }

  template <typename Predicate>
  void stop_nodes(Predicate is_stopped) {
    run_on_loop(fleet_.loop, [&] {
      for (SimulatedMember& member : members_) {
        if (member.get_member().role() == proto::ROLE_NODE && is_stopped(member.get_member())) {
          member.stop();
          stopped_names_.insert(member.get_member().name());
        }
      }
    });
  }

  // Whether the gateway knows that every shard has activated an epoch with exactly its running replicas.
  bool is_settled() const {
    const ClusterView& view = *fleet_.full_view;
    return !view.routes.empty() && std::ranges::all_of(view.shard_map.get_shards(), [&](ShardId shard) {
      const proto::ShardRoute& route = view.routes[to_underlying(shard)];
      const auto commit = view.commits.find(shard);
      return commit != view.commits.end() && commit->second.epoch == Epoch{route.epoch()} &&
             !stopped_names_.contains(route.primary()) &&
             std::ranges::all_of(route.replicas(), [&](const auto& replica) {
               return replica.is_serving() != stopped_names_.contains(replica.node());
             });
    });
  }

  double read_controller_seconds() {
    double member_seconds = 0;
    run_on_loop(fleet_.loop, [&] { member_seconds = read_processor_seconds(CLOCK_THREAD_CPUTIME_ID); });
    return read_processor_seconds(CLOCK_PROCESS_CPUTIME_ID) - member_seconds;
  }

  // is_done runs on the members' loop.
  void run_phase(std::string_view name, Callback<void()> begin, Callback<bool()> is_done) {
    const TimePoint start_time = Clock::now();
    const double start_seconds = read_controller_seconds();
    begin();
    for (bool has_ended = false; !has_ended;) {
      std::this_thread::sleep_for(50ms);
      run_on_loop(fleet_.loop, [&] { has_ended = is_done(); });
    }
    const double seconds = get_elapsed_seconds(start_time);
    const double core_count = (read_controller_seconds() - start_seconds) / seconds;
    run_on_loop(fleet_.loop, [&] {
      std::vector<double> latencies = std::exchange(fleet_.heartbeat_latencies_ms, {});
      std::ranges::sort(latencies);
      const auto dead_count = std::ranges::count_if(
          fleet_.full_view->members, [](const auto& entry) { return !entry.second.is_alive(); });
      fmt::print(
          "{}: seconds={:.2f} controller_cores={:.2f} heartbeats={} failed={} p50_ms={:.1f} p99_ms={:.1f} "
          "dead_members={}\n",
          name, seconds, core_count, latencies.size(), std::exchange(fleet_.failed_heartbeat_count, 0),
          latencies.at(latencies.size() / 2), latencies.at(latencies.size() * 99 / 100), dead_count);
      std::fflush(stdout);
    });
  }

  ControllerOptions options_;
  Fleet fleet_;
  std::unique_ptr<Controller> controller_;
  std::deque<SimulatedMember> members_;
  std::set<std::string> stopped_names_;
};

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  CLI::App app("Measures a controller and etcd under simulated nodes");
  driftless::ControllerOptions options{
      .name = "controller", .listen_address = "127.0.0.1:0", .shard_count = 2000};
  size_t node_count = 1000;
  size_t gateway_count = 20;
  uint32_t target_shard_count = 4000;
  app.add_option("--etcd", options.etcd_urls, "Client URLs of an empty etcd")->required();
  app.add_option("--data-directory", options.data_directory, "Of the controller")->required();
  app.add_option("--shards", options.shard_count, "At the start")->capture_default_str();
  app.add_option("--split-to", target_shard_count, "Shards after the splits")->capture_default_str();
  app.add_option("--nodes", node_count)->capture_default_str();
  app.add_option("--gateways", gateway_count)->check(CLI::PositiveNumber)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);
  spdlog::set_level(spdlog::level::err);
  driftless::Benchmark benchmark(std::move(options), node_count, gateway_count);
  benchmark.run(target_shard_count);
  std::_Exit(0);
}
