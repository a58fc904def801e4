#include <spdlog/spdlog.h>

#include <map>

#include "controller/coordinator/coordinator.h"
#include "controller/coordinator/state_report.h"
#include "controller/etcd/record_format.h"
#include "controller/planning/lost_nodes.h"
#include "membership/cluster_view.h"
#include "membership/report_encoder.h"
#include "replication/configuration.h"
#include "simulator/cluster.h"

namespace driftless::simulator {
namespace {

constexpr std::chrono::milliseconds kControllerTimerInterval{50};
constexpr std::chrono::seconds kLeaseDuration{1};
constexpr std::chrono::seconds kRequestTimeout{1};
constexpr std::chrono::milliseconds kViewWriteDelay{20};
constexpr std::chrono::seconds kRebuildTimeout{3};
constexpr std::chrono::seconds kRecoveryDelay{2};
constexpr const char* kGatewayName = "gateway";

// One tenure of one controller. It may outlive its lease, but then etcd refuses its decisions.
struct Tenure {
  uint64_t number = 0;
  Coordinator coordinator;
  bool is_committing = false;
  Epoch floor_history{};
};

// The heartbeat client of one node process. It has one heartbeat in flight at a time.
struct Agent {
  uint64_t incarnation = 0;
  ReportEncoder encoder;
  ClusterView view;
  // What the node's ViewStore holds in memory.
  ClusterView stored_view;
  size_t failure_count = 0;
  // Zero if no heartbeat is in flight.
  uint64_t awaited_sequence = 0;
  SimulatedTime heartbeat_time{};
  bool is_heartbeat_requested = false;
};

class CoordinatorControlPlane : public ControlPlane {
 public:
  explicit CoordinatorControlPlane(Cluster& cluster)
      : cluster_(cluster),
        network_(cluster.get_network()),
        names_(cluster.get_controller_names()),
        tenures_(names_.size()),
        desired_nodes_(list_hosting_nodes(cluster.get_configuration())) {
    proto::StoredRecord record;
    record.mutable_cluster()->set_cluster_id("simulated");
    record.mutable_cluster()->set_shard_count(1);
    record.mutable_cluster()->set_replica_count(cluster.get_options().replica_count);
    store_record(record);
    schedule_timer();
  }

  void send_heartbeat(const std::string& node, const std::optional<proto::ReplicaReport>& report) override {
    Agent& agent = get_agent(node);
    agent.is_heartbeat_requested = agent.awaited_sequence != 0;
    if (agent.is_heartbeat_requested) {
      return;
    }
    const proto::HeartbeatRequest request = build_heartbeat(node, agent, report);
    agent.awaited_sequence = request.sequence();
    agent.heartbeat_time = cluster_.get_scheduler().get_time();
    const size_t index = agent.failure_count % names_.size();
    const auto finish = [this, node, incarnation = agent.incarnation,
                         sequence = request.sequence()](const Result<proto::HeartbeatResponse>& response) {
      cluster_.get_node(node).run_task(
          [=, this] { finish_heartbeat(node, incarnation, sequence, response); });
    };
    cluster_.get_scheduler().schedule_task(kRequestTimeout,
                                           [finish] { finish(make_error(ErrorCode::kTimeout, "no reply")); });
    const std::string relay = choose_relay(node, agent);
    send_through_relay(node, relay, names_[index], [=, this] {
      const auto response = tenures_[index] ? tenures_[index]->coordinator.handle_heartbeat(request)
                                            : make_error(ErrorCode::kNotPrimary, "not active");
      send_through_relay(names_[index], relay, node, [finish, response] { finish(response); });
      run_coordinator(index);
    });
  }

  void restart_controller(size_t controller_index) override { tenures_[controller_index].reset(); }

  void store_configuration(const std::string& node, const proto::ShardConfiguration& configuration,
                           bool is_synced) override {
    Agent& agent = get_agent(node);
    if (agent.stored_view.apply_configuration(configuration)) {
      schedule_view_write(node);
    }
    if (is_synced) {
      durable_views_[node].apply_configuration(configuration);
    }
  }

  void set_unreachable_nodes(const std::vector<std::string>& nodes) override {
    proto::Member& member = *gateway_heartbeat_.mutable_member();
    member.set_name(kGatewayName);
    member.set_address(kGatewayName);
    member.set_role(proto::ROLE_GATEWAY);
    member.set_is_alive(true);
    gateway_heartbeat_.set_incarnation(1);
    proto::ProbeReport& probes = *gateway_heartbeat_.mutable_report()->mutable_probes();
    probes.set_has_reached_node(nodes.size() < cluster_.get_node_names().size());
    probes.mutable_unreachable_nodes()->Assign(nodes.begin(), nodes.end());
  }

  // Edits the record in etcd, which ends the tenure.
  void start_upgrade(uint64_t space) override {
    for (auto& [key, record] : records_) {
      if (record.has_cluster()) {
        proto::SpaceSettings& spaces = *record.mutable_cluster()->mutable_spaces();
        spaces.mutable_target()->set_space(space);
        spaces.set_revision(spaces.revision() + 1);
        end_tenure();
      }
    }
  }

  void set_report_editor(const ReportEditor& editor) override { edit_report_ = editor; }

  const ClusterModel* find_active_model() const override {
    const auto tenure = find_active_tenure();
    return tenure == tenures_.end() ? nullptr : &(*tenure)->coordinator.get_model();
  }

  std::optional<std::string> find_pending_condition() const override {
    const auto tenure = find_active_tenure();
    if (tenure == tenures_.end()) {
      return std::nullopt;
    }
    return report_cluster_state((*tenure)->coordinator, "").pending_condition();
  }

  void erase_stored_view(const std::string& node) override { durable_views_.erase(node); }

  void set_clock(SimulatedTime time) override { clock_offset_ = time - cluster_.get_scheduler().get_time(); }

  std::function<void()> save_etcd_snapshot() override {
    return [this, records = records_, desired_nodes = desired_nodes_,
            configuration = cluster_.get_configuration()] {
      records_ = records;
      declared_nodes_.clear();
      desired_nodes_ = desired_nodes;
      cluster_.restore_configuration(configuration);
      ++leader_tenure_;
      std::ranges::fill(tenures_, nullptr);
    };
  }

  // Edits the record in etcd, which ends the tenure.
  void declare_lost(const std::string& node) override {
    for (auto& [key, record] : records_) {
      if (record.node().name() == node) {
        record.mutable_node()->set_is_lost(true);
        record_lost_replica(*record.mutable_node(), cluster_.get_configuration());
        declared_nodes_.insert(node);
        end_tenure();
      }
    }
  }

  bool repeat_declaration(const std::string& node) override {
    const auto tenure = find_active_tenure();
    const proto::ShardMember* member = find_member(cluster_.get_configuration().members(), node);
    const Replica* replica = cluster_.get_node(node).get_replica();
    if (tenure == tenures_.end() || (*tenure)->is_committing ||
        !(*tenure)->coordinator.is_accepting_commands() || !cluster_.is_disk_lost(node) ||
        member == nullptr || replica == nullptr ||
        replica->get_report().incarnation() != member->incarnation()) {
      return false;
    }
    const ClusterModel& model = (*tenure)->coordinator.get_model();
    const proto::ReplicaStatus* status = model.find_replica(node, ShardId{0});
    Result<Decision> decision = plan_node_loss(model, node);
    if (status == nullptr || status->log().incarnation() != member->incarnation() || !decision) {
      return false;
    }
    cluster_.get_scheduler().write_trace("the operator declares {} lost again", node);
    commit_decision(tenure - tenures_.begin(), std::move(*decision));
    return true;
  }

  const std::vector<std::string>& get_desired_nodes() const override { return desired_nodes_; }

  // Edits the record in etcd, which ends the tenure.
  void set_desired_nodes(std::vector<std::string> nodes) override {
    for (auto& [key, record] : records_) {
      if (record.has_shard()) {
        record.mutable_shard()->mutable_desired_nodes()->Assign(nodes.begin(), nodes.end());
        desired_nodes_ = nodes;
        end_tenure();
      }
    }
  }

 private:
  // Returns an empty string for the direct link. Rounds over the controllers alternate between that link and
  // each node in turn. Unlike a real node, this one does not wait first, so that short faults use relays too.
  std::string choose_relay(const std::string& node, const Agent& agent) const {
    const size_t round = agent.failure_count / names_.size();
    const std::string& relay = cluster_.get_node_names()[round / 2 % cluster_.get_node_names().size()];
    return cluster_.get_options().optional_faults.has_relayed_heartbeats && round % 2 == 1 && relay != node
               ? relay
               : "";
  }

  void send_through_relay(const std::string& sender, const std::string& relay, const std::string& receiver,
                          const std::function<void()>& deliver) {
    if (relay.empty()) {
      network_.send_packet(sender, receiver, deliver);
      return;
    }
    network_.send_packet(sender, relay, [=, this] {
      cluster_.get_node(relay).run_task([=, this] { network_.send_packet(relay, receiver, deliver); });
    });
  }

  std::vector<std::shared_ptr<Tenure>>::const_iterator find_active_tenure() const {
    return std::ranges::find_if(
        tenures_, [&](const auto& candidate) { return candidate && candidate->number == leader_tenure_; });
  }

  void end_tenure() {
    ++leader_tenure_;
    lease_end_time_ = {};
  }

  Agent& get_agent(const std::string& node) {
    Agent& agent = agents_[node];
    if (agent.incarnation != cluster_.get_node(node).get_start_count()) {
      agent = {.incarnation = cluster_.get_node(node).get_start_count(), .stored_view = durable_views_[node]};
    }
    return agent;
  }

  void schedule_view_write(const std::string& name) {
    const Agent& agent = agents_[name];
    cluster_.get_scheduler().schedule_task(kViewWriteDelay, [this, name, incarnation = agent.incarnation,
                                                             update = agent.stored_view.to_update()] {
      if (const Node& node = cluster_.get_node(name);
          node.is_running() && node.get_start_count() == incarnation) {
        durable_views_[name].apply_update(update);
      }
    });
  }

  proto::HeartbeatRequest build_heartbeat(const std::string& node, Agent& agent,
                                          const std::optional<proto::ReplicaReport>& report) {
    proto::MemberReport member_report;
    member_report.mutable_probes()->set_is_responsive(true);
    Node& sender = cluster_.get_node(node);
    if (report) {
      proto::ReplicaStatus& status = *member_report.add_replicas();
      *status.mutable_log() = *report;
      if (cluster_.get_options().optional_faults.has_suspended_repairs && sender.is_verified()) {
        status.mutable_vectors()->add_spaces()->set_state(proto::REPLICA_VERIFIED);
      }
    }
    if (sender.has_damaged_store()) {
      member_report.set_has_corrupt_database(true);
      if (const auto log = summarize_closed_log(sender.get_disk().get_current_image().describe_state())) {
        (*member_report.mutable_closed_logs())[0] = encode_closed_log(*log);
      }
    }
    if (edit_report_) {
      edit_report_(node, agent.view.settings.spaces(), member_report);
    }
    proto::HeartbeatRequest request = agent.encoder.encode_report(std::move(member_report));
    request.mutable_member()->set_name(node);
    request.mutable_member()->set_address(node);
    request.mutable_member()->set_role(proto::ROLE_NODE);
    request.mutable_member()->set_is_alive(true);
    request.set_incarnation(agent.incarnation);
    agent.view.describe_in(request);
    agent.stored_view.add_known_decisions(&agent.view, request);
    return request;
  }

  void finish_heartbeat(const std::string& name, uint64_t incarnation, uint64_t sequence,
                        const Result<proto::HeartbeatResponse>& response) {
    Agent& agent = agents_[name];
    Node& node = cluster_.get_node(name);
    if (incarnation != node.get_start_count() || sequence != agent.awaited_sequence) {
      return;
    }
    agent.awaited_sequence = 0;
    if (!response) {
      ++agent.failure_count;
      return;
    }
    if (!response->needs_complete_report()) {
      agent.encoder.acknowledge_heartbeat();
    }
    if (response->has_update()) {
      agent.view.apply_update(response->update());
      agent.stored_view.apply_update(response->update());
      schedule_view_write(name);
      for (const auto& assignment : response->update().assignments()) {
        node.receive_configuration(assignment.configuration());
      }
    }
    if (!response->needs_complete_report() && !response->is_view_withheld()) {
      node.record_current_view(agent.heartbeat_time);
    }
    if (agent.is_heartbeat_requested || response->needs_complete_report()) {
      node.send_report();
    }
  }

  void send_gateway_heartbeat(size_t index) {
    if (!gateway_heartbeat_.has_member()) {
      return;
    }
    gateway_heartbeat_.set_sequence(gateway_heartbeat_.sequence() + 1);
    network_.send_packet(kGatewayName, names_[index], [this, index, request = gateway_heartbeat_] {
      if (tenures_[index]) {
        std::ignore = tenures_[index]->coordinator.handle_heartbeat(request);
      }
    });
  }

  // Stands for the heartbeats of the floor shard's primary, and for the planning of that shard.
  void exchange_floors(size_t index) {
    if (!cluster_.get_options().optional_faults.has_unfenced_scans) {
      return;
    }
    const std::shared_ptr<Tenure> tenure = tenures_[index];
    FloorLedger& floors = tenure->coordinator.get_floors();
    FloorShard& shard = cluster_.get_floor_shard();
    floors.set_floor_shard_state(tenure->coordinator.get_model().observed_time, tenure->floor_history,
                                 shard.is_down());
    network_.send_packet(names_[index], kFloorShardName, [=, this, &shard, request = floors.get_request()] {
      if (!shard.is_down()) {
        network_.send_packet(kFloorShardName, names_[index], [tenure, report = shard.store_floors(request)] {
          tenure->floor_history = std::max(tenure->floor_history, Epoch{report.history()});
          tenure->coordinator.get_floors().record_report(report);
        });
      }
    });
  }

  void schedule_timer() {
    cluster_.get_scheduler().schedule_task(kControllerTimerInterval, [this] {
      for (size_t index = 0; index < tenures_.size(); ++index) {
        update_leadership(index);
        send_gateway_heartbeat(index);
        if (tenures_[index]) {
          tenures_[index]->coordinator.advance_time(
              kControllerTimerInterval,
              (cluster_.get_scheduler().get_time() + clock_offset_) / std::chrono::milliseconds(1));
          exchange_floors(index);
          run_coordinator(index);
        }
      }
      schedule_timer();
    });
  }

  // A controller that cannot reach etcd keeps its tenure, as one does that was paused past its lease.
  void update_leadership(size_t index) {
    const SimulatedTime time = cluster_.get_scheduler().get_time();
    if (network_.is_link_cut(names_[index], kEtcdName) || network_.is_link_cut(kEtcdName, names_[index])) {
      return;
    }
    if (tenures_[index] && tenures_[index]->number != leader_tenure_) {
      tenures_[index].reset();
    }
    if (!tenures_[index] && time >= lease_end_time_) {
      start_tenure(index);
    }
    if (tenures_[index]) {
      lease_end_time_ = time + kLeaseDuration;
    }
  }

  void start_tenure(size_t index) {
    cluster_.get_scheduler().write_trace("{} becomes active", names_[index]);
    std::vector<proto::StoredRecord> records;
    records.reserve(records_.size());
    for (const auto& [key, record] : records_) {
      records.push_back(record);
      if (declared_nodes_.contains(record.node().name())) {
        records.back().mutable_node()->set_lost_tenure(leader_tenure_ + 1);
      }
    }
    const CoordinatorOptions options{
        .initial_node_count =
            cluster_.get_options().initial_node_count.value_or(cluster_.get_node_names().size()),
        .failure_timeout = cluster_.get_options().failure_timeout,
        .rebuild_timeout = kRebuildTimeout,
        .recovery_delay = kRecoveryDelay,
        .is_cluster_inherited = leader_tenure_ > 0,
        .floor_shard = cluster_.get_options().optional_faults.has_unfenced_scans ? ShardId{1} : ShardId{0}};
    ++leader_tenure_;
    tenures_[index] =
        std::make_shared<Tenure>(Tenure{leader_tenure_, Coordinator(options, leader_tenure_, records)});
  }

  void run_coordinator(size_t index) {
    const std::shared_ptr<Tenure> tenure = tenures_[index];
    if (!tenure) {
      return;
    }
    if (!tenure->is_committing && tenure->coordinator.has_unplanned_changes()) {
      if (Decision decision = tenure->coordinator.plan_decision(); decision.get_record_count() > 0) {
        commit_decision(index, std::move(decision));
      }
    }
    for (const std::string& address : tenure->coordinator.take_prompt_addresses()) {
      const std::string name = address.substr(0, address.find('@'));
      if (name == kGatewayName) {
        continue;
      }
      network_.send_packet(names_[index], name, [&node = cluster_.get_node(name)] {
        node.run_task([&node] { node.send_report(); });
      });
    }
  }

  // The tenure ends unless the transaction is known to have committed.
  void commit_decision(size_t index, Decision decision) {
    struct Transaction {
      Decision decision;
      bool is_executed = false;
      bool is_finished = false;
    };
    const auto transaction = std::make_shared<Transaction>(Transaction{std::move(decision)});
    const std::shared_ptr<Tenure> tenure = tenures_[index];
    tenure->is_committing = true;
    const auto finish = [=, this](bool is_committed) {
      if (std::exchange(transaction->is_finished, true) || tenures_[index] != tenure) {
        return;
      }
      if (!is_committed) {
        tenures_[index].reset();
        return;
      }
      tenure->coordinator.apply_decision(transaction->decision);
      tenure->is_committing = false;
      run_coordinator(index);
    };
    cluster_.get_scheduler().schedule_task(kRequestTimeout, [finish] { finish(false); });
    network_.send_packet(names_[index], kEtcdName, [=, this] {
      if (tenure->number == leader_tenure_ && !std::exchange(transaction->is_executed, true)) {
        execute_decision(transaction->decision);
        network_.send_packet(kEtcdName, names_[index], [finish] { finish(true); });
      }
    });
  }

  void execute_decision(const Decision& decision) {
    for (const auto& record : decision.written) {
      store_record(record, decision.is_recovery);
    }
    for (const auto& record : decision.deleted) {
      records_.erase(make_record_key(record));
    }
  }

  void store_record(const proto::StoredRecord& record, bool is_recovery = false) {
    const auto [entry, is_new] = records_.try_emplace(make_record_key(record));
    const proto::StoredRecord previous = std::exchange(entry->second, record);
    if (!record.commits().points().empty()) {
      cluster_.record_commit(decode_log_point(record.commits().points(0)));
    }
    if (!record.has_shard()) {
      return;
    }
    const proto::ShardRecord& shard = record.shard();
    desired_nodes_.assign(shard.desired_nodes().begin(), shard.desired_nodes().end());
    if (is_recovery || is_new) {
      cluster_.restore_configuration(shard.configuration());
    } else if (shard.configuration().SerializeAsString() !=
               previous.shard().configuration().SerializeAsString()) {
      cluster_.record_configuration(shard.configuration());
    }
  }

  Cluster& cluster_;
  Network& network_;
  const std::vector<std::string> names_;
  // Null for a standby controller.
  std::vector<std::shared_ptr<Tenure>> tenures_;
  std::map<std::string, Agent> agents_;
  std::map<std::string, ClusterView> durable_views_;
  proto::HeartbeatRequest gateway_heartbeat_;  // Empty without a gateway.
  ReportEditor edit_report_;
  SimulatedTime clock_offset_{};
  // The operator gives these declarations again in each tenure while they last, but not after a restore.
  std::set<std::string> declared_nodes_;

  // The state of etcd.
  std::map<std::string, proto::StoredRecord> records_;
  uint64_t leader_tenure_ = 0;
  SimulatedTime lease_end_time_{0};
  // A copy from the shard's record.
  std::vector<std::string> desired_nodes_;
};

}  // namespace

std::unique_ptr<ControlPlane> create_coordinator_control_plane(Cluster& cluster) {
  spdlog::set_level(cluster.get_options().is_tracing ? spdlog::level::info : spdlog::level::off);
  return std::make_unique<CoordinatorControlPlane>(cluster);
}

}  // namespace driftless::simulator
