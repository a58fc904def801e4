#include "controller/active_term.h"

#include <spdlog/spdlog.h>

#include "common/thread_pool.h"
#include "controller/state_report.h"
#include "metadata/cluster_identity.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTimeout = 200ms;
// Rounds are spaced so that requests for the state cause at most 2,000 heartbeats a second.
constexpr Duration kRoundIntervalPerMember = 500us;
constexpr size_t kMaxStateRequestCount = 1000;

tl::unexpected<Error> make_inactive_error() {
  return make_error(ErrorCode::kNotPrimary, "the controller is taking over or stepping down");
}

}  // namespace

ActiveTerm::ActiveTerm(const ControllerOptions& options, const proto::ModelReference& initial_model,
                       EtcdClient& etcd, EtcdRevision leader_revision, RpcClient& rpc)
    : options_(options), initial_model_(initial_model), rpc_(rpc), store_(etcd, leader_revision) {
  thread_ = std::thread([this] {
    set_thread_name("decisions");
    if (const Status status = load_records().and_then([this] { return commit_decisions(); }); !status) {
      spdlog::error("the term ends: {}", status.error().message);
      has_failed_ = true;
    }
    const std::lock_guard lock(mutex_);
    coordinator_.reset();
    for (StateResponders* responders : {&round_responders_, &next_round_responders_}) {
      for (auto& respond : std::exchange(*responders, {})) {
        respond(make_inactive_error());
      }
    }
  });
}

void ActiveTerm::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

Status ActiveTerm::load_records() {
  auto records = store_.load_records();
  DRIFTLESS_RETURN_IF_ERROR(records);
  const auto joined_cluster_id = read_cluster_id(options_.data_directory);
  DRIFTLESS_RETURN_IF_ERROR(joined_cluster_id);
  const std::string stored_cluster_id = records->empty() ? "" : records->front().cluster().cluster_id();
  if (!joined_cluster_id->empty() && *joined_cluster_id != stored_cluster_id) {
    return make_error(ErrorCode::kConflict, "{} belongs to cluster {}, but etcd holds {}",
                      options_.data_directory.string(), *joined_cluster_id,
                      records->empty() ? "no cluster" : "cluster " + stored_cluster_id);
  }
  if (records->empty()) {
    auto record = create_cluster();
    DRIFTLESS_RETURN_IF_ERROR(record);
    records->push_back(std::move(*record));
  }
  const proto::ClusterRecord& cluster = records->front().cluster();
  spdlog::info("active for cluster {}: shard_count={} replica_count={} space={}", cluster.cluster_id(),
               cluster.shard_count(), cluster.replica_count(),
               format_space_id(SpaceId{cluster.spaces().active().space()}));
  const std::lock_guard lock(mutex_);
  coordinator_.emplace(options_.coordinator, hash_bytes(generate_random_bytes(16)) | 1, *records);
  return {};
}

Result<proto::StoredRecord> ActiveTerm::create_cluster() {
  Decision decision;
  proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster();
  cluster.set_cluster_id(encode_hex(generate_random_bytes(8)));
  cluster.set_shard_count(options_.shard_count);
  cluster.set_replica_count(options_.replica_count);
  *cluster.mutable_spaces()->mutable_active() = initial_model_;
  cluster.mutable_spaces()->set_revision(1);
  return store_.commit(decision).map([&] { return decision.written.front(); });
}

Status ActiveTerm::commit_decisions() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const Decision decision = coordinator_->plan_decision();
    handle_coordinator_change();
    if (decision.get_record_count() == 0) {
      work_available_.wait(lock, [this] { return is_stopping_ || coordinator_->has_unplanned_changes(); });
      continue;
    }
    lock.unlock();
    DRIFTLESS_RETURN_IF_ERROR(store_.commit(decision));
    lock.lock();
    coordinator_->apply_decision(decision);
  }
  return {};
}

Result<proto::HeartbeatResponse> ActiveTerm::handle_heartbeat(const proto::HeartbeatRequest& request) {
  const std::lock_guard lock(mutex_);
  if (!coordinator_) {
    return make_inactive_error();
  }
  auto response = coordinator_->handle_heartbeat(request);
  handle_coordinator_change();
  return response;
}

void ActiveTerm::request_cluster_state(Responder<proto::ClusterStateResponse> respond) {
  const std::lock_guard lock(mutex_);
  if (!coordinator_ || coordinator_->is_warming_up()) {
    respond(make_inactive_error());
  } else if (next_round_responders_.size() >= kMaxStateRequestCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} requests for the cluster state are waiting",
                       kMaxStateRequestCount));
  } else {
    next_round_responders_.push_back(std::move(respond));
    handle_coordinator_change();
  }
}

void ActiveTerm::advance_time(Duration elapsed) {
  const std::lock_guard lock(mutex_);
  if (coordinator_) {
    coordinator_->advance_time(elapsed);
    handle_coordinator_change();
  }
}

void ActiveTerm::handle_coordinator_change() {
  advance_round();
  proto::HeartbeatPrompt prompt;
  prompt.set_round(coordinator_->get_round());
  for (const std::string& address : coordinator_->take_prompt_addresses()) {
    rpc_.send(address, prompt);
  }
  if (coordinator_->has_unplanned_changes()) {
    work_available_.notify_one();
  }
}

void ActiveTerm::advance_round() {
  const Duration round_age = Clock::now() - round_start_time_;
  if (!round_responders_.empty() && (round_age > kRoundTimeout || coordinator_->is_round_complete())) {
    const proto::ClusterStateResponse response = report_cluster_state(*coordinator_, options_.name);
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
