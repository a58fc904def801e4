#include "controller/active_tenure.h"

#include <spdlog/spdlog.h>

#include "common/concurrency/thread_pool.h"
#include "common/metrics.h"
#include "common/random_id.h"
#include "controller/controller_metrics.h"
#include "controller/coordinator/state_report.h"
#include "controller/migration_driver.h"
#include "controller/planning/release_upgrade.h"
#include "membership/cluster_identity.h"
#include "placement/shard_map.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTimeout = 200ms;
// A request can wait for two rounds, and a gateway waits 1 s for the response.
constexpr Duration kUnconfirmedNodeTimeout = 400ms;
// Rounds are spaced so that requests for the state cause at most 2,000 heartbeats a second.
constexpr Duration kRoundIntervalPerMember = 500us;
constexpr Duration kMetricsInterval = 500ms;
constexpr size_t kMaxWaitingRequestCount = 1000;

tl::unexpected<Error> make_inactive_error() {
  return make_error(ErrorCode::kNotPrimary, "the controller is taking over or stepping down");
}

std::vector<EtcdMemberState> list_etcd_members(const ControllerOptions& options,
                                               const std::vector<bool>& is_alive) {
  std::vector<EtcdMemberState> members(is_alive.size());
  for (size_t index = 0; index < members.size(); ++index) {
    members[index] = {options.etcd_zones.empty() ? "" : options.etcd_zones[index], is_alive[index],
                      options.etcd_urls[index]};
  }
  return members;
}

// Every frame that reveals a decision must carry the cluster version of that decision.
Status store_cluster_version(const Decision& decision) {
  for (const proto::StoredRecord& record : decision.written) {
    DRIFTLESS_RETURN_IF_ERROR(raise_cluster_version(ClusterVersion{record.cluster().cluster_version()}));
  }
  return {};
}

}  // namespace

Status check_stored_cluster_id(const std::filesystem::path& data_directory,
                               const std::string& stored_cluster_id) {
  const auto joined_cluster_id =
      read_cluster_id(data_directory, stored_cluster_id.empty() ? UnknownClusterPolicy::kRefuse
                                                                : UnknownClusterPolicy::kRejoin);
  DRIFTLESS_RETURN_IF_ERROR(joined_cluster_id);
  if (!joined_cluster_id->empty() && *joined_cluster_id != stored_cluster_id) {
    return make_error(ErrorCode::kConflict, "{} belongs to cluster {}, but etcd holds {}",
                      data_directory.string(), *joined_cluster_id,
                      stored_cluster_id.empty() ? "no cluster" : "cluster " + stored_cluster_id);
  }
  return {};
}

ActiveTenure::ActiveTenure(const ControllerOptions& options, const proto::ModelReference& initial_model,
                           EtcdClient& etcd, const ElectionResult& election, RpcClient& rpc,
                           std::string failed_zone)
    : options_(options),
      initial_model_(initial_model),
      rpc_(rpc),
      address_(election.leader.address()),
      failed_zone_(std::move(failed_zone)),
      migration_(std::make_shared<MigrationDriver>(rpc)),
      store_(etcd, election) {
  thread_ = std::thread([this] {
    set_thread_name("decisions");
    if (const Status status = load_records().and_then([this] { return commit_decisions(); }); !status) {
      spdlog::error("the tenure ends: {}", status.error().message);
      has_failed_ = true;
    }
    const MutexLock lock(mutex_);
    coordinator_.reset();
    publish_cluster_metrics(nullptr);
    for (QueuedCommand& command : std::exchange(commands_, {})) {
      command.respond(make_inactive_error());
    }
    for (StateResponders* responders : {&round_responders_, &next_round_responders_}) {
      for (auto& respond : std::exchange(*responders, {})) {
        respond(make_inactive_error());
      }
    }
  });
}

void ActiveTenure::stop() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

Status ActiveTenure::load_records() {
  auto records = store_.load_records();
  DRIFTLESS_RETURN_IF_ERROR(records);
  DRIFTLESS_RETURN_IF_ERROR(check_stored_cluster_id(
      options_.data_directory, records->empty() ? "" : records->front().cluster().cluster_id()));
  CoordinatorOptions coordinator_options = options_.coordinator;
  coordinator_options.is_cluster_inherited = !records->empty();
  coordinator_options.failed_zone = failed_zone_;
  if (records->empty()) {
    auto record = create_cluster();
    DRIFTLESS_RETURN_IF_ERROR(record);
    records->push_back(std::move(*record));
  }
  const proto::ClusterRecord& cluster = records->front().cluster();
  DRIFTLESS_RETURN_IF_ERROR(raise_cluster_version(ClusterVersion{cluster.cluster_version()}));
  options_.credentials.membership.set_cluster_id(cluster.cluster_id());
  spdlog::info("active for cluster {}: shard_count={} replica_count={} space={}", cluster.cluster_id(),
               cluster.shard_count() + cluster.shard_map().switched_split_count(), cluster.replica_count(),
               format_space_id(SpaceId{cluster.spaces().active().space()}));
  const MutexLock lock(mutex_);
  coordinator_.emplace(coordinator_options, generate_random_id(), *records);
  coordinator_->set_etcd_members(list_etcd_members(options_, std::vector(options_.etcd_urls.size(), true)));
  has_loaded_records_ = true;
  get_counter("controller_terms_total", "Tenures that this controller has begun").Increment();
  get_gauge("controller_activation_timestamp_seconds", "When this controller last became active")
      .SetToCurrentTime();
  return {};
}

Result<proto::StoredRecord> ActiveTenure::create_cluster() {
  Decision decision;
  proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster();
  cluster.set_cluster_id(encode_hex(generate_random_bytes(8)));
  cluster.set_cluster_version(to_underlying(get_release().max_version));
  cluster.set_shard_count(options_.shard_count);
  *cluster.mutable_shard_map() = ShardMap(options_.shard_count).encode();
  cluster.set_replica_count(options_.replica_count);
  *cluster.mutable_spaces()->mutable_active() = initial_model_;
  cluster.mutable_spaces()->set_revision(1);
  return store_.commit(decision).map([&] { return decision.written.front(); });
}

Status ActiveTenure::commit_decisions() {
  MutexLock lock(mutex_);
  const auto can_run_command = [this]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return !commands_.empty() && coordinator_->is_accepting_commands();
  };
  while (!is_stopping_) {
    ++iteration_count_;
    DRIFTLESS_RETURN_IF_ERROR(commit_decision(coordinator_->plan_decision(), lock));
    if (coordinator_->is_accepting_commands()) {
      DRIFTLESS_RETURN_IF_ERROR(commit_decision(migration_->plan_decision(coordinator_->get_model()), lock));
    }
    if (can_run_command()) {
      DRIFTLESS_RETURN_IF_ERROR(run_next_command(lock));
    }
    compact_history(lock);
    work_available_.wait(lock, [&]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return is_stopping_ || coordinator_->has_unplanned_changes() || can_run_command();
    });
  }
  return {};
}

Status ActiveTenure::commit_decision(const Decision& decision, std::unique_lock<std::mutex>& lock) {
  if (decision.get_record_count() > 0) {
    lock.unlock();
    const Status status = store_.commit(decision).and_then([&] { return store_cluster_version(decision); });
    lock.lock();
    DRIFTLESS_RETURN_IF_ERROR(status);
    coordinator_->apply_decision(decision);
  }
  handle_coordinator_change();
  return {};
}

Status ActiveTenure::run_next_command(std::unique_lock<std::mutex>& lock) {
  QueuedCommand command = std::move(commands_.front());
  commands_.pop_front();
  const ClusterModel& model = coordinator_->get_model();
  proto::CommandResponse response;
  if (!command.plan) {
    *response.mutable_ticket() = CommandTickets::issue_ticket(model, command.ticket.node(), Clock::now());
    command.respond(response);
    return {};
  }
  const Result<Decision> decision = tickets_.redeem_ticket(model, command.ticket, Clock::now()).and_then([&] {
    return command.plan(model);
  });
  if (!decision) {
    command.respond(tl::unexpected(decision.error()));
    return {};
  }
  if (Status status = commit_decision(*decision, lock); !status) {
    command.respond(
        make_error(ErrorCode::kUnavailable, "the outcome is unknown: {}", status.error().message));
    return status;
  }
  *response.mutable_spaces() = model.cluster.spaces();
  response.set_cluster_version(get_recorded_version(model.cluster));
  command.respond(response);
  return {};
}

void ActiveTenure::compact_history(std::unique_lock<std::mutex>& lock) {
  if (Clock::now() < next_compaction_time_) {
    return;
  }
  next_compaction_time_ = Clock::now() + options_.compaction_interval;
  lock.unlock();
  if (const Status status = store_.compact_history(); !status) {
    spdlog::warn("cannot compact etcd's history: {}", status.error().message);
  }
  lock.lock();
}

void ActiveTenure::request_command_ticket(const std::string& node,
                                          Responder<proto::CommandResponse> respond) {
  QueuedCommand command{.respond = std::move(respond)};
  command.ticket.set_node(node);
  enqueue_command(std::move(command));
}

void ActiveTenure::submit_command(proto::CommandTicket ticket, Command command,
                                  Responder<proto::CommandResponse> respond) {
  enqueue_command({std::move(command), std::move(ticket), std::move(respond)});
}

void ActiveTenure::enqueue_command(QueuedCommand command) {
  const MutexLock lock(mutex_);
  if (!coordinator_) {
    command.respond(make_inactive_error());
  } else if (commands_.size() >= kMaxWaitingRequestCount) {
    command.respond(make_error(ErrorCode::kOverloaded, "{} commands are waiting", kMaxWaitingRequestCount));
  } else {
    commands_.push_back(std::move(command));
    work_available_.notify_one();
  }
}

Result<proto::IncidentListResponse> ActiveTenure::list_incidents(const proto::IncidentListRequest& request) {
  const MutexLock lock(mutex_);
  if (!coordinator_) {
    return make_inactive_error();
  }
  return coordinator_->get_incidents().list_incidents(request);
}

Result<proto::HeartbeatResponse> ActiveTenure::handle_heartbeat(const proto::HeartbeatRequest& request) {
  const MutexLock lock(mutex_);
  if (!coordinator_) {
    return make_inactive_error();
  }
  static prometheus::Counter& heartbeat_counter =
      get_counter("controller_heartbeats_total", "Heartbeats handled");
  heartbeat_counter.Increment();
  auto response = coordinator_->handle_heartbeat(request);
  handle_coordinator_change();
  return response;
}

void ActiveTenure::request_cluster_state(Responder<proto::ClusterStateResponse> respond) {
  const MutexLock lock(mutex_);
  if (!coordinator_ || coordinator_->is_warming_up()) {
    respond(make_inactive_error());
  } else if (next_round_responders_.size() >= kMaxWaitingRequestCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} requests for the cluster state are waiting",
                       kMaxWaitingRequestCount));
  } else {
    next_round_responders_.push_back(std::move(respond));
    handle_coordinator_change();
  }
}

void ActiveTenure::advance_time(Duration elapsed) {
  const MutexLock lock(mutex_);
  if (!coordinator_) {
    return;
  }
  coordinator_->advance_time(elapsed, std::chrono::system_clock::now().time_since_epoch() / 1ms);
  handle_coordinator_change();
  if (coordinator_->is_accepting_commands()) {
    migration_->poll_nodes(coordinator_->get_model());
  }
  if (Clock::now() >= next_metrics_time_ && !coordinator_->is_warming_up()) {
    next_metrics_time_ = Clock::now() + kMetricsInterval;
    publish_cluster_metrics(&coordinator_->get_model(), coordinator_->get_etcd_members(),
                            coordinator_->list_shortages().size(), coordinator_->get_etcd_alarms().size());
  }
}

void ActiveTenure::set_etcd_liveness(const std::vector<bool>& is_alive) {
  const MutexLock lock(mutex_);
  if (coordinator_) {
    coordinator_->set_etcd_members(list_etcd_members(options_, is_alive));
  }
}

void ActiveTenure::set_etcd_alarms(std::set<std::string> alarms) {
  const MutexLock lock(mutex_);
  if (coordinator_) {
    coordinator_->set_etcd_alarms(std::move(alarms));
  }
}

void ActiveTenure::handle_coordinator_change() {
  advance_round();
  proto::HeartbeatPrompt prompt;
  prompt.set_round(coordinator_->get_round());
  prompt.set_controller_address(address_);
  for (const std::string& address : coordinator_->take_prompt_addresses()) {
    rpc_.send(address, prompt);
  }
  if (coordinator_->has_unplanned_changes()) {
    work_available_.notify_one();
  }
}

void ActiveTenure::advance_round() {
  const Duration round_age = Clock::now() - round_start_time_;
  const auto is_unconfirmed = [&coordinator = *coordinator_](const auto& entry) {
    return coordinator.is_unconfirmed_node(entry.second);
  };
  const Duration timeout =
      !round_responders_.empty() && std::ranges::any_of(coordinator_->get_model().members, is_unconfirmed)
          ? kUnconfirmedNodeTimeout
          : kRoundTimeout;
  if (!round_responders_.empty() && (round_age > timeout || coordinator_->is_round_complete())) {
    proto::ClusterStateResponse response = report_cluster_state(*coordinator_, options_.name);
    migration_->add_to_state(coordinator_->get_model(), response);
    for (auto& respond : std::exchange(round_responders_, {})) {
      respond(response);
    }
  }
  const auto member_count = static_cast<int64_t>(coordinator_->get_model().members.size());
  if (round_responders_.empty() && !next_round_responders_.empty() &&
      round_age >= kRoundIntervalPerMember * member_count) {
    round_responders_.swap(next_round_responders_);
    round_start_time_ = Clock::now();
    coordinator_->start_round();
  }
}

}  // namespace driftless
