// The state machine's inputs, and the requests that wait for it.
// replica_storage_actions.cpp and replica_removal.cpp have the rest.
#include "replica/replica_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "common/random_id.h"
#include "membership/node_resources.h"
#include "replication/configuration.h"
#include "replication/split_state.h"

namespace driftless {
namespace {

// False for the entry that begins an epoch.
bool has_record(const proto::LogEntry& entry) {
  return !entry.payload().empty();
}

}  // namespace

void ReplicaDriver::open() {
  environment_.maintenance_pool.submit([this, self = shared_from_this()] {
    load_state([this](const StoredReplicaState& stored) {
      spdlog::info("shard {}: opened with applied_position={}, last_position={}", to_underlying(shard_),
                   stored.applied_position, stored.trimmed.position + stored.entries.size());
      replica_ = std::make_unique<Replica>(shard_, environment_.options.name, generate_random_id(), stored,
                                           environment_.options.replication);
      refresh_assignment();
      environment_.on_report_changed(*this);
    });
  });
}

void ReplicaDriver::stop() {
  is_stopped_ = true;
  fail_requests();
}

Status ReplicaDriver::check_availability(ErrorCode code) const {
  if (!is_running()) {
    return make_error(code, "the replica of shard {} is not running", to_underlying(shard_));
  }
  if (is_disputed_) {
    return make_error(code, "the replicas of shard {} hold different passages", to_underlying(shard_));
  }
  return {};
}

void ReplicaDriver::fail_requests() {
  writes_.fail_writes("stopped");
  propose_queued_writes();  // Refuses them.
  reads_.fail_reads(check_availability(ErrorCode::kUnavailable).error());
}

void ReplicaDriver::refresh_assignment() {
  const auto assignment = environment_.view->assignments.find(shard_);
  if (is_running() && assignment != environment_.view->assignments.end()) {
    replica_->set_configuration(assignment->second.configuration());
    update_vector_role();
    schedule_actions();
  }
}

void ReplicaDriver::receive_message(const std::string& sender_node, proto::ReplicationMessage message) {
  if (!is_running()) {
    return;
  }
  // A new replica may have gigabytes of log to replay, and no write waits for it. The primary sends the
  // entries again. Only voters may take the reserve, which they need for deletes.
  if (const proto::ShardConfiguration& configuration = replica_->get_configuration();
      !message.append_request().entries().empty() && message.epoch() <= configuration.epoch()) {
    const proto::ShardMember* member = find_member(configuration.members(), environment_.options.name);
    if (member != nullptr && !member->is_voter() && is_disk_full(environment_.options.get_resources())) {
      environment_.options.on_snapshot_shortage(shard_);
      return;
    }
  }
  replica_->receive_message(sender_node, std::move(message));
  schedule_actions();
}

void ReplicaDriver::on_timer() {
  if (!is_stopped_ && data_ && !is_handing_over_ && environment_.view->shard_map.is_removed(shard_)) {
    remove_replica();
  } else if (is_running()) {
    track_apply_queue();
    replica_->set_disk_low(environment_.is_disk_low);
    replica_->on_timer();
    write_next_pack();
    poll_word_index();
    pack_tail_after_last_write();
    pack_tail_during_load();
    if (!vector_role_ || role_view_ != environment_.view ||
        was_controller_connected_ != environment_.is_controller_connected) {
      update_vector_role();
    }
    schedule_actions();
  } else if (is_outvoted() && !is_stopped_ && data_ && !is_handing_over_) {
    prepare_rebuild();
  }
}

void ReplicaDriver::schedule_actions() {
  if (!std::exchange(has_pending_actions_, true)) {
    environment_.on_actions_pending(shared_from_this());
  }
}

void ReplicaDriver::perform_actions() {
  has_pending_actions_ = false;
  if (!is_running()) {
    return;
  }
  propose_queued_writes();
  replica_->set_unconfirmed_pause(environment_.options.find_unconfirmed_pause());
  ReplicaActions actions = replica_->take_actions();
  for (OutgoingMessage& message : actions.messages) {
    if (!has_differing_peer() ||
        std::ranges::none_of(message.message.append_request().entries(), has_record)) {
      environment_.peers.enqueue(std::move(message));
    }
  }
  reads_.finish_reads(actions, Clock::now());
  writes_.finish_writes(*replica_, actions);
  if (const LogPosition position = replica_->get_status().retained_position;
      data_ && std::exchange(released_position_, position) != position) {
    data_->vectors->release_snapshots(position);
  }
  if (actions.log_write) {
    if (!is_unconfirmed_copy_ && !is_serving() &&
        std::ranges::any_of(actions.log_write->entries,
                            [](const auto& entry) { return has_record(*entry); })) {
      set_unconfirmed_copy(true);
    }
    write_log(std::move(*actions.log_write));
  }
  if (actions.published_position) {
    write_published_position(*actions.published_position);
  }
  if (actions.log_trim) {
    environment_.storage->log_writer.submit(
        [log = log_, last_trimmed = *actions.log_trim] { return log->trim_entries(last_trimmed); }, nullptr);
  }
  if (actions.log_read) {
    read_log(*actions.log_read);
  }
  if (actions.apply) {
    store_entries(std::move(*actions.apply));
  }
  if (actions.snapshot_source) {
    install_snapshot(*actions.snapshot_source);
  }
  if (actions.has_report_changed) {
    update_vector_role();
    environment_.on_report_changed(*this);
  }
  // A snapshot that is being installed finishes first.
  if (data_ && !is_handing_over_ && replica_->get_status().is_removed) {
    prepare_removal();
  }
}

void ReplicaDriver::update_vector_role() {
  if (!data_) {
    return;
  }
  role_view_ = environment_.view;
  was_controller_connected_ = environment_.is_controller_connected;
  const ClusterView& view = *environment_.view;
  const auto assignment = view.assignments.find(shard_);
  ReplicaRole role{
      .is_primary = is_primary() && is_serving(),
      .may_repair = !environment_.is_controller_connected ||
                    (assignment != view.assignments.end() && assignment->second.has_repair_grant())};
  for (const proto::ShardMember& member : replica_->get_configuration().members()) {
    const proto::Member* peer = view.find_member(member.node());
    if (member.node() == environment_.options.name) {
      role.member_index = role.peer_addresses.size();
    } else if (peer != nullptr) {
      role.peer_addresses.push_back(get_peer_address(*peer));
    }
  }
  for (const std::string& node : list_hosting_nodes(replica_->get_configuration())) {
    if (const proto::Member* peer = view.find_member(node);
        peer != nullptr && node != environment_.options.name) {
      role.hosting_peer_addresses.push_back(get_peer_address(*peer));
    }
  }
  role.is_unconfirmed_copy = is_unconfirmed_copy_;
  if (const proto::ActivatedEpoch& activated = replica_->get_configuration().activated(); is_serving()) {
    role.serving_epoch = Epoch{activated.epoch()};
    role.majority = compute_majority(activated.members());
  }
  if (vector_role_ != role) {
    vector_role_ = role;
    data_->vectors->set_role(std::move(role));
  }
}

void ReplicaDriver::set_unconfirmed_copy(bool is_unconfirmed, Callback<void()> on_stored) {
  is_unconfirmed_copy_ = is_unconfirmed;
  environment_.storage->log_writer.submit(
      [&database = *environment_.storage->database, shard = shard_, is_unconfirmed] {
        return database.set_unconfirmed_copy(shard, is_unconfirmed);
      },
      std::move(on_stored));
  update_vector_role();
}

void ReplicaDriver::apply_comparison(ComparisonResult result) {
  comparison_ = result;
  if (is_unconfirmed_copy_ && result == ComparisonResult::kConfirmed && is_serving()) {
    set_unconfirmed_copy(false);
  }
  const bool is_disputed = result == ComparisonResult::kInconclusive
                               ? is_disputed_
                               : result == ComparisonResult::kDisputed || is_outvoted();
  if (std::exchange(is_disputed_, is_disputed) == is_disputed && !is_outvoted()) {
    return;
  }
  environment_.storage->log_writer.submit(
      [&database = *environment_.storage->database, shard = shard_, is_disputed] {
        return database.set_shard_disputed(shard, is_disputed);
      },
      [] {});
  if (is_disputed) {
    spdlog::error("shard {}: the replica refuses requests until {}", to_underlying(shard_),
                  is_outvoted() ? "it is rebuilt, because its passages differ from the majority's"
                                : "a majority of the replicas has the same passages");
    fail_requests();
  } else {
    spdlog::info("shard {}: a majority has confirmed the replica's passages", to_underlying(shard_));
  }
  environment_.on_report_changed(*this);
}

void ReplicaDriver::propose(std::string payload, TimePoint deadline, WriteCallback on_applied,
                            EntryScope scope) {
  queued_writes_.push_back({std::move(payload), deadline, std::move(on_applied), scope});
  propose_queued_writes();
  schedule_actions();
}

void ReplicaDriver::propose_queued_writes() {
  while (!queued_writes_.empty() && !(is_running() && !is_disputed_ && replica_->is_proposal_window_full())) {
    QueuedWrite write = std::move(queued_writes_.front());
    queued_writes_.pop_front();
    if (Clock::now() > write.deadline) {
      write.on_applied(
          make_error(ErrorCode::kOverloaded, "the write's deadline passed before it was logged"));
      continue;
    }
    if (const Status status = check_availability(ErrorCode::kNotPrimary); !status) {
      write.on_applied(tl::unexpected(status.error()));
      continue;
    }
    const size_t replica_count =
        write.scope == EntryScope::kUserData ? environment_.view->settings.replica_count() : 1;
    writes_.propose_write(*replica_, std::move(write.payload), replica_count, std::move(write.on_applied));
  }
}

Status ReplicaDriver::check_read_scope(ReadScope scope) const {
  if (scope == ReadScope::kWriteOutcomes && is_running() && replica_->get_status().is_serving) {
    DRIFTLESS_RETURN_IF_ERROR(check_write_majority(replica_->get_configuration().activated().members(),
                                                   environment_.view->settings.replica_count()));
  }
  return scope != ReadScope::kAnyShard && data_ ? check_split_permits_reads(*data_->store->share_state())
                                                : Status();
}

void ReplicaDriver::fence(FenceCallback on_fenced, ReadScope scope) {
  add_read(ReadKind::kLinearizable, [this, scope,
                                     on_fenced = std::move(on_fenced)](Result<ValidState> state) mutable {
    on_fenced(
        state.and_then([&](ValidState) { return check_read_scope(scope); }).map([this] { return data_; }));
  });
}

tl::expected<UnstableSuffix, FenceReason> ReplicaDriver::get_unstable_suffix(Epoch floor, PauseId pause) {
  if (!is_running() || is_disputed_) {
    return tl::unexpected(FenceReason::kOldEpoch);
  }
  replica_->set_unconfirmed_pause(pause);
  return replica_->get_unstable_suffix(floor);
}

void ReplicaDriver::post_stability_wait(ReadScope scope, Callback<void(Status)> on_stable) {
  environment_.loop.post([self = shared_from_this(), scope, on_stable = std::move(on_stable)]() mutable {
    // A retired shard may have deleted passages during the read.
    if (const Status status = self->check_read_scope(scope); !status) {
      on_stable(status);
      return;
    }
    // The store changes on another thread, before the Replica hears of it.
    const LogPosition position =
        self->is_running() ? self->replica_->get_status().applying_position : LogPosition{};
    self->wait_until_stable(position, kLinearizableWriteBackDelay, std::move(on_stable));
  });
}

void ReplicaDriver::wait_until_stable(LogPosition position, Duration write_back_delay,
                                      Callback<void(Status)> on_stable) {
  if (const Status status = check_availability(ErrorCode::kUnavailable); !status) {
    on_stable(status);
  } else if (reads_.wait_until_stable(*replica_, position, std::move(on_stable))) {
    environment_.loop.post_after(write_back_delay, [weak_self = weak_from_this(), position] {
      if (const auto self = weak_self.lock(); self && self->is_running()) {
        self->replica_->write_back(position);
        self->schedule_actions();
      }
    });
  }
}

void ReplicaDriver::add_read(ReadKind kind, PendingReads::ReadCallback on_fenced) {
  static prometheus::Histogram& latency =
      get_latency_histogram("node_fence_seconds", "Time from a read's arrival to the end of its fence");
  if (const Status status = check_availability(ErrorCode::kUnavailable); !status) {
    on_fenced(tl::unexpected(status.error()));
    return;
  }
  const TimePoint now = Clock::now();
  reads_.add_read(*replica_, kind, now,
                  [now, on_fenced = std::move(on_fenced)](Result<ValidState> state) mutable {
                    latency.Observe(get_elapsed_seconds(now));
                    on_fenced(std::move(state));
                  });
  schedule_actions();
}

void ReplicaDriver::broadcast_fences() {
  if (is_running()) {
    replica_->broadcast_fences();
    schedule_actions();
  }
}

}  // namespace driftless
