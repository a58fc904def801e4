#include "simulator/random_run.h"

#include <set>

#include "placement/floor_shard.h"
#include "replication/configuration.h"

namespace driftless::simulator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr seconds kFaultDuration{15};
constexpr seconds kRecoveryTimeout{30};

ClusterOptions draw_options(uint64_t seed, int trace_level, FaultSet fault_set,
                            OptionalFaults optional_faults) {
  Random random(~seed);
  ClusterOptions options{
      .seed = seed, .is_tracing = trace_level >= 1, .is_tracing_messages = trace_level >= 2};
  options.replica_count = random.draw_element<size_t>({1, 2, 3, 3, 3, 3, 3, 3, 4, 5, 5, 7});
  options.node_count = options.replica_count + random.draw_below(4);
  options.controller_count = 1 + random.draw_below(2);
  options.has_etcd_restores = fault_set == FaultSet::kRestoreEtcd;
  options.has_declared_losses = fault_set == FaultSet::kDeclareLostDisks;
  options.optional_faults = optional_faults;
  options.has_coordinator =
      random.draw_percent(40) || options.has_etcd_restores || optional_faults != OptionalFaults{};
  options.failure_timeout = milliseconds(random.draw_element<int>({300, 500, 1500}));
  options.max_snapshot_duration = milliseconds(random.draw_element<int>({10, 300, 3000}));
  if (seed % 2 == 0) {
    options.fence_broadcast_delay = milliseconds(10);
  }
  // An entry counts as about 70 bytes, so small limits make trimming, snapshots and flow control common.
  auto& replica = options.replica;
  replica.max_batch_bytes = random.draw_element<size_t>({1, 300, 100000});
  replica.max_in_flight_bytes = random.draw_element<size_t>({200, 1000, 100000});
  replica.max_pending_bytes = random.draw_element<size_t>({500, 100000});
  replica.max_admission_lag_bytes = random.draw_element<size_t>({200, 100000});
  replica.min_retained_bytes = random.draw_element<size_t>({0, 300, 100000});
  replica.max_retained_bytes = random.draw_element<size_t>({500, 100000});
  replica.log_stall_intervals = random.draw_element<uint32_t>({6, 30});
  return options;
}

class RandomRun {
 public:
  explicit RandomRun(Cluster& cluster)
      : cluster_(cluster),
        random_(cluster.get_random()),
        request_interval_(milliseconds(random_.draw_element<int>({20, 60, 300}))) {}

  void execute_run() {
    schedule_request();
    inject_faults();
    heal_faults();
    if (cluster_.get_options().optional_faults.has_suspended_repairs) {
      check_writes_without_repairs();
    }
    check_liveness();
    if (cluster_.get_options().optional_faults.has_unfenced_scans &&
        cluster_.get_options().replica_count >= kMinReplicaCountForFloors) {
      check_unfenced_searches();
    }
    check_idleness();
  }

 private:
  using Fault = void (RandomRun::*)();

  Node& draw_node() {
    // Faults matter most on the nodes that host the shard.
    const auto& configuration = cluster_.get_configuration();
    if (!configuration.primary().empty() && random_.draw_percent(25)) {
      return cluster_.get_node(configuration.primary());
    }
    return cluster_.get_node(random_.draw_element(random_.draw_percent(70) ? list_hosting_nodes(configuration)
                                                                           : cluster_.get_node_names()));
  }

  void schedule_request() {
    cluster_.get_scheduler().schedule_task(random_.draw_duration(request_interval_), [this] {
      if (!is_workload_running_) {
        return;
      }
      if (random_.draw_percent(50)) {
        submit_reads();
      } else {
        submit_write();
      }
      schedule_request();
    });
  }

  void submit_write() {
    // A retry may follow an attempt that failed, is still pending, or succeeded.
    const bool is_retry = request_count_ > 0 && random_.draw_percent(30);
    const uint64_t request = is_retry
                                 ? request_count_ - random_.draw_below(std::min<uint64_t>(request_count_, 8))
                                 : ++request_count_;
    // Every node that believes that it is the primary gets the write.
    for (const auto& name : cluster_.get_node_names()) {
      Node& node = cluster_.get_node(name);
      if (node.get_replica() != nullptr && node.get_replica()->get_status().is_primary) {
        node.submit_write(std::to_string(request), [this, request](bool is_acknowledged) {
          if (is_acknowledged) {
            acknowledged_requests_.insert(request);
            ++cluster_.get_statistics().write_count;
            schedule_immediate_read();
          }
        });
      }
    }
  }

  // A read right after an acknowledgement is the most likely to be stale.
  void schedule_immediate_read() {
    cluster_.get_scheduler().schedule_task({}, [this] { submit_reads(); });
  }

  void submit_reads() {
    Node& node = draw_node();
    node.submit_read([](bool) {}, ReadKind::kScan);
    // The second fence would ask all peers for the first one too, so it sometimes goes to another node.
    (random_.draw_percent(50) ? node : draw_node()).submit_read([](bool) {});
    if (cluster_.get_options().optional_faults.has_unfenced_scans) {
      // A replica that has moved or was evicted is the likeliest to be stale.
      const auto source =
          random_.draw_element<FloorSource>({FloorSource::kFloorShard, FloorSource::kSimulatedShard});
      for (const std::string& name : cluster_.get_node_names()) {
        cluster_.get_search_gateway(source).submit_search(name, random_.draw_below(LiveVersions().size()),
                                                          [](SearchOutcome) {});
      }
    }
  }

  void inject_faults() {
    // Each run enables a random subset of the faults, which reaches deeper states than all of them at once.
    std::vector<Fault> faults{&RandomRun::heal_links, &RandomRun::start_node};
    for (const Fault fault :
         {&RandomRun::stop_node, &RandomRun::restart_node, &RandomRun::cut_all_power, &RandomRun::pause_node,
          &RandomRun::lose_disk, &RandomRun::restore_divergent_disk, &RandomRun::kill_next_primaries,
          &RandomRun::isolate_next_majority, &RandomRun::slow_disk, &RandomRun::cut_one_link,
          &RandomRun::isolate_group, &RandomRun::cut_peer_links, &RandomRun::degrade_network,
          &RandomRun::disturb_controller, &RandomRun::move_replicas, &RandomRun::drift_node,
          &RandomRun::rename_all_nodes, &RandomRun::start_on_copy}) {
      faults.insert(faults.end(), random_.draw_element<size_t>({0, 1, 1, 3}), fault);
    }
    if (cluster_.get_options().has_etcd_restores) {
      faults.insert(faults.end(), 3, &RandomRun::restore_etcd);
      faults.insert(faults.end(), 3, &RandomRun::save_etcd_snapshot);
      // Around the shard's placement and first activation.
      cluster_.run_for(random_.draw_duration(milliseconds(400)));
      save_etcd_snapshot();
    }
    if (cluster_.get_options().has_declared_losses) {
      faults.insert(faults.end(), 3, &RandomRun::declare_lost_disk);
    }
    const OptionalFaults& optional_faults = cluster_.get_options().optional_faults;
    if (optional_faults.has_damaged_databases) {
      faults.insert(faults.end(), 3, &RandomRun::damage_store);
    }
    if (optional_faults.has_suspended_repairs) {
      faults.insert(faults.end(), 3, &RandomRun::move_to_drifted_nodes);
    }
    if (optional_faults.has_repeated_declarations) {
      faults.insert(faults.end(), 3, &RandomRun::repeat_declaration);
    }
    if (optional_faults.has_unfenced_scans) {
      faults.insert(faults.end(), random_.draw_element<size_t>({0, 2, 6}), &RandomRun::disturb_floor_shard);
    }
    const milliseconds max_interval(random_.draw_element<int>({200, 800, 2500}));
    while (cluster_.get_scheduler().get_time() < kFaultDuration) {
      if (random_.draw_percent(30)) {
        // The windows around a configuration change are a few milliseconds wide.
        const proto::ShardConfiguration previous = cluster_.get_configuration();
        cluster_.run_until([&] { return is_newer(cluster_.get_configuration(), previous); }, max_interval);
        cluster_.run_for(random_.draw_duration(milliseconds(4)));
      } else {
        cluster_.run_for(random_.draw_duration(max_interval));
      }
      if (Node& node = draw_node(); random_.draw_percent(50)) {
        disk_copies_[node.get_name()].push_back(node.get_disk().get_durable_image());
      }
      (this->*random_.draw_element(faults))();
    }
  }

  void schedule_start(Node& node) {
    const milliseconds max_delay(random_.draw_element<int>({0, 100, 3000}));
    cluster_.get_scheduler().schedule_task(random_.draw_duration(max_delay),
                                           [&node] { node.start_process(); });
  }

  void heal_links() {
    cluster_.get_scheduler().write_trace("restore links");
    cluster_.get_network().restore_links();
  }

  void start_node() { draw_node().start_process(); }
  void stop_node() { draw_node().cut_power(); }

  void restart_node() {
    Node& node = draw_node();
    if (random_.draw_percent(50)) {
      node.kill_process();
    } else {
      node.cut_power();
    }
    schedule_start(node);
  }

  void cut_all_power() {
    for (const auto& name : cluster_.get_node_names()) {
      cluster_.get_node(name).cut_power();
      schedule_start(cluster_.get_node(name));
    }
  }

  void rename_all_nodes() {
    for (const auto& name : cluster_.get_node_names()) {
      cluster_.get_node(name).run_under_other_name();
      schedule_start(cluster_.get_node(name));
    }
  }

  void pause_node() {
    Node& node = draw_node();
    node.pause_process();
    cluster_.get_scheduler().schedule_task(random_.draw_duration(seconds(4)),
                                           [&node] { node.resume_process(); });
  }

  void lose_disk() {
    Node& node = draw_node();
    if (!cluster_.can_lose_disk(node.get_name())) {
      return;
    }
    const auto& copies = disk_copies_[node.get_name()];
    const bool is_empty =
        copies.empty() || cluster_.get_options().has_etcd_restores || random_.draw_percent(30);
    cluster_.replace_disk(node.get_name(), is_empty ? DiskImage{} : random_.draw_element(copies));
    schedule_start(node);
  }

  // The copy is current or outdated. The earlier process may still be running, unless the copy says
  // otherwise.
  void start_on_copy() {
    Node& node = draw_node();
    if (cluster_.get_options().has_etcd_restores || !cluster_.can_lose_disk(node.get_name())) {
      return;
    }
    const auto& copies = disk_copies_[node.get_name()];
    const DiskImage& image = copies.empty() || random_.draw_percent(60) ? node.get_disk().get_current_image()
                                                                        : random_.draw_element(copies);
    const bool is_file_copy = random_.draw_percent(70);
    const auto state =
        random_.draw_percent(30) ? proto::Predecessor::STATE_EXITED : proto::Predecessor::STATE_UNKNOWN;
    cluster_.replace_disk(node.get_name(), image.create_copy(is_file_copy, state));
    schedule_start(node);
  }

  // If the disk is outdated too, the shard may wait for the operator.
  void damage_store() {
    Node& node = draw_node();
    if (!cluster_.can_lose_disk(node.get_name()) || cluster_.is_disk_lost(node.get_name())) {
      return;
    }
    if (random_.draw_percent(50)) {
      cut_all_power();
    }
    cluster_.damage_store(node.get_name());
    schedule_start(node);
  }

  void declare_lost_disk() {
    const std::string& name = draw_node().get_name();
    if (cluster_.can_lose_disk(name)) {
      cluster_.replace_disk(name, {});
      cluster_.declare_lost(name);
    }
  }

  // The node is cut off as soon as it has rejoined, so its flag in etcd outlasts the next declaration.
  void repeat_declaration() {
    declare_lost_disk();
    if (cluster_.list_declared_nodes().empty()) {
      return;
    }
    const std::string name = random_.draw_element(cluster_.list_declared_nodes());
    cluster_.get_node(name).start_process();
    if (cluster_.run_until([&] { return cluster_.get_control_plane().repeat_declaration(name); },
                           seconds(3)) &&
        cluster_.run_until([&] { return !cluster_.is_disk_lost(name); }, seconds(3))) {
      cluster_.isolate_nodes({name});
      cluster_.run_for(random_.draw_duration(milliseconds(100)));
      declare_lost_disk();
    }
  }

  // Only the sources of the move stay searchable.
  void move_to_drifted_nodes() {
    move_replicas();
    for (const auto& name : cluster_.get_node_names()) {
      const bool is_desired = std::ranges::count(cluster_.get_desired_nodes(), name) != 0;
      cluster_.get_node(name).set_repair_suspended(is_desired);
      if (is_desired) {
        cluster_.get_node(name).inject_drift(true);
      }
    }
  }

  // Makes a recovery choose between the committed log and a branch that lost to it.
  void restore_divergent_disk() {
    const uint64_t truncation_count = cluster_.get_statistics().truncation_count;
    cluster_.run_until([&] { return cluster_.get_statistics().truncation_count > truncation_count; },
                       seconds(2));
    wait_for_activation();
    for (const auto& name : cluster_.get_node_names()) {
      if (const auto& image = cluster_.get_node(name).get_divergent_image();
          image && cluster_.can_lose_disk(name)) {
        cluster_.run_for(random_.draw_duration(milliseconds(10)));
        cluster_.replace_disk(name, *image);
        cut_all_power();
        return;
      }
    }
  }

  // Successive primaries each log entries that reach no one.
  void kill_next_primaries() {
    for (size_t count = 1 + random_.draw_below(3); count > 0; --count) {
      const std::string primary = cluster_.get_configuration().primary();
      if (primary.empty()) {
        return;
      }
      for (const auto& peer : cluster_.get_node_names()) {
        cluster_.get_network().cut_link(primary, peer);
      }
      cluster_.run_for(random_.draw_duration(milliseconds(300)));
      submit_write();
      cluster_.run_for(milliseconds(5));
      cluster_.get_node(primary).cut_power();
      schedule_start(cluster_.get_node(primary));
      cluster_.run_until([&] { return cluster_.get_configuration().primary() != primary; }, seconds(2));
    }
    heal_links();
  }

  // Cuts off a majority of the replica set before it learns that the set has changed.
  void isolate_next_majority() {
    move_replicas();
    const uint64_t change_count = cluster_.get_statistics().membership_change_count;
    std::vector<std::string> nodes = list_serving_nodes(cluster_.get_configuration());
    if (!cluster_.run_until([&] { return cluster_.get_statistics().membership_change_count > change_count; },
                            seconds(2))) {
      return;
    }
    while (nodes.size() > cluster_.get_options().replica_count / 2 + 1) {
      std::erase(nodes, random_.draw_element(nodes));
    }
    cluster_.isolate_nodes(nodes);
  }

  void wait_for_activation() {
    const Epoch epoch{cluster_.get_configuration().activated().epoch()};
    cluster_.run_until([&] { return Epoch{cluster_.get_configuration().activated().epoch()} > epoch; },
                       seconds(1));
  }

  void drift_node() {
    Node& node = draw_node();
    node.inject_drift(random_.draw_percent(50));
  }

  void slow_disk() { draw_node().set_max_disk_delay(milliseconds(random_.draw_element<int>({2, 50, 3000}))); }

  void cut_one_link() {
    const std::string& sender = draw_node().get_name();
    cluster_.get_network().cut_link(sender, draw_node().get_name());
  }

  void isolate_group() {
    std::vector<std::string> nodes;
    for (size_t count = 1 + random_.draw_below(3); count > 0; --count) {
      nodes.push_back(draw_node().get_name());
    }
    cluster_.isolate_nodes(nodes);
  }

  void cut_peer_links() {
    const std::string& node = draw_node().get_name();
    const bool is_outgoing = random_.draw_percent(50);
    for (const auto& peer : cluster_.get_node_names()) {
      cluster_.get_network().cut_link(is_outgoing ? node : peer, is_outgoing ? peer : node);
    }
  }

  void degrade_network() {
    cluster_.get_network().set_conditions({.max_delay = milliseconds(random_.draw_element<int>({1, 10, 100})),
                                           .loss_percent = random_.draw_element<uint64_t>({0, 2, 25}),
                                           .duplication_percent = random_.draw_element<uint64_t>({0, 10}),
                                           .long_delay_percent = random_.draw_element<uint64_t>({0, 2, 15})});
  }

  void disturb_controller() {
    const size_t index = random_.draw_below(cluster_.get_controller_names().size());
    const std::string& controller = cluster_.get_controller_names()[index];
    switch (random_.draw_below(4)) {
      case 0:
        cluster_.get_control_plane().restart_controller(index);
        break;
      case 1:
        cluster_.get_network().cut_link(controller, kEtcdName);
        break;
      case 2:
        cluster_.get_network().cut_link(kEtcdName, controller);
        break;
      default:
        cluster_.cut_controller_links(draw_node().get_name());
    }
  }

  void disturb_floor_shard() {
    FloorShard& shard = cluster_.get_floor_shard();
    switch (random_.draw_below(4)) {
      case 0:
        cluster_.get_scheduler().write_trace("the floor shard is {}", shard.is_down() ? "up" : "down");
        shard.set_down(!shard.is_down());
        break;
      case 1:
        cluster_.get_scheduler().write_trace("the floor shard loses its controllers");
        cluster_.cut_controller_links(kFloorShardName);
        break;
      default:
        cluster_.get_scheduler().write_trace("the floor shard recovers");
        shard.recover(random_.draw_below(4));
    }
  }

  void save_etcd_snapshot() {
    etcd_restores_.emplace_back([this, restore = cluster_.get_control_plane().save_etcd_snapshot(),
                                 time = cluster_.get_scheduler().get_time()] {
      restore();
      if (random_.draw_percent(50)) {
        cluster_.get_control_plane().set_clock(time);
      }
    });
  }

  // The nodes that know the most are the likeliest to be down.
  void restore_etcd() {
    if (etcd_restores_.empty()) {
      return;
    }
    const bool are_all_restarted = random_.draw_percent(50);
    const std::vector<std::string> serving_nodes = list_serving_nodes(cluster_.get_configuration());
    for (const auto& name : cluster_.get_node_names()) {
      const bool stays_down = std::ranges::count(serving_nodes, name) != 0 && random_.draw_percent(70);
      if (are_all_restarted || stays_down) {
        cluster_.get_node(name).cut_power();
      }
      if (!stays_down) {
        cluster_.get_node(name).start_process();
      }
    }
    random_.draw_element(etcd_restores_)();
    heal_links();
    cluster_.run_for(random_.draw_duration(seconds(6)));
  }

  void move_replicas() {
    std::vector<std::string> candidates = cluster_.get_node_names();
    std::vector<std::string> nodes;
    while (nodes.size() < cluster_.get_options().replica_count) {
      nodes.push_back(random_.draw_element(candidates));
      std::erase(candidates, nodes.back());
    }
    cluster_.set_desired_nodes(std::move(nodes));
  }

  void heal_faults() {
    heal_links();
    cluster_.get_network().set_conditions({});
    cluster_.get_floor_shard().set_down(false);
    for (const auto& name : cluster_.get_node_names()) {
      Node& node = cluster_.get_node(name);
      node.set_max_disk_delay(milliseconds(2));
      node.resume_process();
      node.start_process();
    }
  }

  void wait_until_settled() {
    require(cluster_.run_until([&] { return cluster_.is_settled(); }, kRecoveryTimeout),
            "no progress: the shard did not converge after healing: {}",
            cluster_.get_configuration().ShortDebugString());
  }

  void require_new_write(std::string_view condition) {
    const uint64_t last_request = request_count_;
    require(
        cluster_.run_until(
            [&] { return acknowledged_requests_.upper_bound(last_request) != acknowledged_requests_.end(); },
            kRecoveryTimeout),
        "no progress: writes fail {}: {}", condition, cluster_.get_configuration().ShortDebugString());
  }

  // A move may wait for a searchable replica, but neither writes nor the eviction of a stalled member do.
  void check_writes_without_repairs() {
    cluster_.run_for(seconds(10));
    require_new_write("while repairs are suspended");
    if (cluster_.get_options().replica_count >= 3) {
      Node& node = draw_node();
      cluster_.get_scheduler().write_trace("the disk of {} hangs", node.get_name());
      node.set_sync_blocked(true);
      require_new_write("while one disk hangs");
      node.set_sync_blocked(false);
    }
    for (const auto& name : cluster_.get_node_names()) {
      cluster_.get_node(name).set_repair_suspended(false);
    }
  }

  // The shard converges under load. Then the primary takes a write, and each replica serves all writes.
  void check_liveness() {
    wait_until_settled();
    is_workload_running_ = false;
    // Delayed packets and slow disk operations can still cause epochs.
    cluster_.run_for(seconds(7));
    wait_until_settled();

    const auto success_count = std::make_shared<size_t>(0);
    const auto count_success = [success_count](bool is_success) { *success_count += is_success ? 1 : 0; };
    cluster_.get_node(cluster_.get_configuration().primary()).submit_write("last", count_success);
    require(cluster_.run_until([&] { return *success_count == 1; }, seconds(1)),
            "no progress: a write failed after healing");
    for (const auto& name : cluster_.get_desired_nodes()) {
      *success_count = 0;
      Node& node = cluster_.get_node(name);
      node.submit_read(count_success);
      require(cluster_.run_until([&] { return *success_count == 1; }, seconds(1)),
              "no progress: a read on {} failed after healing", name);
      require(cluster_.run_until([&] { return node.is_verified(); }, seconds(3)),
              "no progress: the index of {} is not repaired after healing", name);
      for (const uint64_t request : acknowledged_requests_) {
        require(node.get_disk().get_current_image().applied.requests.contains(std::to_string(request)),
                "lost write: {} lacks the acknowledged request {}", name, request);
      }
    }
  }

  void check_unfenced_searches() {
    const Epoch owed_floor = cluster_.get_max_owed_floor();
    require(cluster_.run_until(
                [&] { return cluster_.get_floor_shard().get_max_stored_floor() >= owed_floor; }, seconds(1)),
            "stale unfenced read: the floor {} is not stored after healing", owed_floor);
    for (const auto& name : cluster_.get_desired_nodes()) {
      const uint64_t read_count = cluster_.get_statistics().unfenced_read_count;
      for (int attempt = 0; cluster_.get_statistics().unfenced_read_count == read_count; ++attempt) {
        require(attempt < 4, "no progress: the searches on {} keep their fences after healing", name);
        cluster_.get_search_gateway(FloorSource::kFloorShard).submit_search(name, 0, [](SearchOutcome) {});
        cluster_.run_for(milliseconds(110));
      }
    }
  }

  void check_idleness() {
    cluster_.run_for(milliseconds(500));
    const uint64_t message_count = cluster_.get_statistics().message_count;
    cluster_.run_for(seconds(1));
    require(cluster_.get_statistics().message_count == message_count, "an idle shard sends messages");
    const auto& desired_nodes = cluster_.get_desired_nodes();
    for (const auto& name : cluster_.get_node_names()) {
      require(std::count(desired_nodes.begin(), desired_nodes.end(), name) > 0 ||
                  cluster_.get_node(name).get_replica() == nullptr,
              "{} keeps a replica that has moved", name);
    }
  }

  Cluster& cluster_;
  Random& random_;
  SimulatedTime request_interval_;
  bool is_workload_running_ = true;
  uint64_t request_count_ = 0;
  std::set<uint64_t> acknowledged_requests_;
  std::map<std::string, std::vector<DiskImage>> disk_copies_;
  std::vector<std::function<void()>> etcd_restores_;
};

}  // namespace

RunResult run_seed(uint64_t seed, int trace_level, FaultSet fault_set, OptionalFaults optional_faults) {
  Cluster cluster(draw_options(seed, trace_level, fault_set, optional_faults));
  RandomRun run(cluster);
  RunResult result;
  try {
    run.execute_run();
  } catch (const Violation& violation) {
    result.violation = violation.what();
  }
  result.statistics = cluster.get_statistics();
  result.event_count = cluster.get_scheduler().get_event_count();
  return result;
}

}  // namespace driftless::simulator
