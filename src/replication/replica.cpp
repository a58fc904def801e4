#include "replication/replica.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "replication/configuration.h"
#include "replication/predecessor.h"
#include "replication/primary.h"
#include "replication/read_quorum.h"
#include "replication/replica_log.h"
#include "replication/secondary.h"

namespace driftless {

// Tracks the configuration, assigns the role that it gives this incarnation, and routes messages to it.
class Replica::State {
 public:
  State(ShardId shard, std::string node, Incarnation incarnation, const StoredReplicaState& stored_state,
        const ReplicaOptions& options)
      : shard_(shard),
        node_(std::move(node)),
        incarnation_(incarnation),
        options_(options),
        predecessor_(stored_state.predecessor),
        inherited_predecessor_(stored_state.inherited_predecessor),
        log_(stored_state, options),
        quorum_(stored_state.applied_position, options),
        applied_position_(stored_state.applied_position),
        indexed_position_(stored_state.applied_position),
        synced_position_(std::max(stored_state.applied_position, stored_state.published_position)),
        initial_position_(synced_position_) {
    DRIFTLESS_CHECK(incarnation != 0);
    DRIFTLESS_CHECK(applied_position_ >= stored_state.trimmed.position &&
                    synced_position_ <= log_.get_last_position());
    quorum_.raise_published_position(synced_position_);
  }

  void set_configuration(const proto::ShardConfiguration& configuration) {
    if (!is_newer(configuration, configuration_) ||
        Epoch{configuration.epoch()} < log_.get_last_point().epoch) {
      return;
    }
    const bool is_new_epoch = configuration.epoch() != configuration_.epoch();
    const bool is_new_activation = configuration.activated().epoch() != configuration_.activated().epoch();
    if (is_new_activation && !is_in_sync_until(configuration.activated())) {
      admission_position_ = LogPosition{configuration.activated().position()};
    }
    configuration_ = configuration;
    is_unassigned_ = configuration_.epoch() != 0 && find_member(configuration_.members(), node_) == nullptr &&
                     find_member(configuration_.activated().members(), node_) == nullptr;
    informed_peers_.clear();
    if (!is_in_sync(configuration_.members(), node_, incarnation_)) {
      excluding_epoch_ = Epoch{configuration_.epoch()};
    }
    if (is_new_activation) {
      quorum_.set_activated_epoch(configuration_.activated(), node_, incarnation_);
    }
    quorum_.demote_evicted_peers(configuration_.members());
    if (is_new_epoch) {
      assign_role();
    }
  }

  void receive_message(const std::string& sender_node, proto::ReplicationMessage& message) {
    if (message.receiver_incarnation() != incarnation_) {
      return;
    }
    if (message.has_configuration()) {
      set_configuration(message.configuration());
    }
    if (message.epoch() == configuration_.epoch() &&
        message.activated_epoch() == configuration_.activated().epoch()) {
      informed_peers_[sender_node] = message.sender_incarnation();
    }
    quorum_.observe_message(sender_node, message);
    quorum_.raise_visibility_target(LogPosition{message.visibility_target()});
    if (message.has_fence_request()) {
      add_reply(sender_node, message).mutable_fence_response()->set_round(message.fence_request().round());
    } else if (message.has_append_request() && message.epoch() < configuration_.epoch()) {
      add_reply(sender_node, message);  // The attached configuration deposes the sender.
    } else if (message.epoch() == configuration_.epoch()) {
      if (message.has_append_request() && secondary_) {
        receive_append_request(message);
      } else if (message.has_append_response() && primary_) {
        primary_->receive_response(sender_node, message);
      }
    }
  }

  void on_timer() {
    quorum_.on_timer();
    if (++timer_interval_count_ % options_.visibility_timeout_intervals == 0) {
      expired_position_ = std::exchange(sampled_indexed_position_, indexed_position_);
      quorum_.raise_visibility_target(expired_position_);
    }
    if (primary_) {
      primary_->on_timer();
    }
  }

  Result<LogPoint> propose(std::string payload) {
    DRIFTLESS_CHECK(!payload.empty());
    if (!primary_) {
      return make_error(ErrorCode::kNotPrimary,
                        "node {} is not the primary of shard {}: epoch={}, primary={}", node_,
                        to_underlying(shard_), configuration_.epoch(), configuration_.primary());
    }
    if (is_overloaded()) {
      return make_error(ErrorCode::kOverloaded, "shard {} has too many pending writes: bytes={}, limit={}",
                        to_underlying(shard_), count_pending_bytes(), options_.max_pending_bytes);
    }
    auto entry = std::make_shared<proto::LogEntry>();
    entry->set_epoch(configuration_.epoch());
    entry->set_payload(std::move(payload));
    log_.append(std::move(entry));
    proposed_position_ = log_.get_last_position();
    return log_.get_last_point();
  }

  bool is_proposal_window_full() const {
    return primary_ && log_.get_last_position() - primary_->compute_applied_position() >=
                           options_.proposal_window_entry_count;
  }

  bool has_lagging_candidate() const { return primary_ && primary_->has_lagging_candidate(); }

  Result<FenceId> start_fence(FenceWidth width) {
    if (!is_serving()) {
      return make_error(ErrorCode::kUnavailable,
                        "the replica of shard {} on node {} is not in sync: epoch={}", to_underlying(shard_),
                        node_, configuration_.epoch());
    }
    return quorum_.start_fence(width);
  }

  void broadcast_fences() { quorum_.broadcast_fences(); }

  void write_back(LogPosition position) { quorum_.write_back(position); }

  tl::expected<UnstableSuffix, FenceReason> get_unstable_suffix(Epoch floor) const {
    const Epoch activated_epoch{configuration_.activated().epoch()};
    if (!is_serving() || activated_epoch < floor || activated_epoch <= excluding_epoch_) {
      return tl::unexpected(FenceReason::kOldEpoch);
    }
    if (quorum_.is_after_pause()) {
      return tl::unexpected(FenceReason::kPause);
    }
    const LogPosition stable_position = quorum_.get_stable_position();
    const LogPosition base_position = get_retained_position();
    auto entries = base_position <= stable_position ? log_.list_cached_records(base_position, kMaxLogPosition)
                                                    : std::nullopt;
    if (!entries) {
      return tl::unexpected(FenceReason::kUnstable);
    }
    return UnstableSuffix{base_position, stable_position, std::move(*entries)};
  }

  std::optional<std::vector<LogEntryPointer>> list_published_records() const {
    return log_.list_cached_records(applied_position_, quorum_.get_published_position());
  }

  void set_unconfirmed_pause(PauseId pause) { quorum_.set_unconfirmed_pause(pause); }

  void set_disk_low(bool is_disk_low) {
    if (primary_) {
      primary_->set_disk_low(is_disk_low);
    }
  }

  void on_apply_queue_advanced() {
    if (primary_) {
      primary_->on_own_apply_queue_advanced();
    } else if (secondary_) {
      secondary_->on_apply_queue_advanced();
    }
  }

  void on_log_written() { log_.on_written(); }
  void on_log_read(LogSlice slice) { log_.on_read(std::move(slice)); }

  void trim_log(LogPosition position) { log_.require_trim(position); }

  void on_entries_applied() {
    DRIFTLESS_CHECK(applying_position_.has_value() && indexed_position_ == applied_position_);
    applied_position_ = *std::exchange(applying_position_, std::nullopt);
  }

  void on_entries_indexed() {
    indexed_position_ = applied_position_;
    if (primary_) {
      primary_->update_own_progress(indexed_position_, synced_position_);
    }
  }

  void on_published_position_synced() {
    DRIFTLESS_CHECK(syncing_position_.has_value());
    synced_position_ = *std::exchange(syncing_position_, std::nullopt);
  }

  void on_snapshot_finished(LogPoint installed) {
    DRIFTLESS_CHECK(snapshot_phase_ == SnapshotPhase::kInstalling);
    snapshot_phase_ = SnapshotPhase::kNone;
    reset_storage(installed);
    if (secondary_ && installed.position > LogPosition{}) {
      secondary_->request_response();
    }
  }

  ReplicaActions take_actions() {
    ReplicaActions actions = std::exchange(actions_, {});
    actions.min_scanned_position = std::max(admission_position_, quorum_.get_served_position());
    quorum_.raise_visibility_target(actions.min_scanned_position);
    if (primary_) {
      primary_->update_own_progress(indexed_position_, synced_position_);
      quorum_.raise_visibility_target(primary_->compute_indexed_position());
      const LogPosition stable_position = primary_->compute_acknowledged_position(get_visible_position());
      quorum_.raise_stable_position(stable_position);
      actions.acknowledged_position = std::min(stable_position, primary_->compute_synced_position());
      if (proposed_position_ <= actions.acknowledged_position) {
        proposed_position_.reset();
      }
      if (is_activated(configuration_)) {
        quorum_.raise_committed_position(primary_->compute_replicated_position());
      }
    }
    if (snapshot_phase_ == SnapshotPhase::kRequested && log_.is_storage_idle() && !applying_position_ &&
        !syncing_position_ && indexed_position_ == applied_position_) {
      snapshot_phase_ = SnapshotPhase::kInstalling;
      reset_storage({});
      actions.snapshot_source = configuration_.primary();
    }
    quorum_.collect_actions(indexed_position_, actions);
    actions.visible_position = get_visible_position();
    actions.stable_position = quorum_.get_stable_position();
    if (primary_) {
      primary_->collect_requests(actions);
    } else if (secondary_) {
      collect_append_response(actions);
    }
    if (snapshot_phase_ == SnapshotPhase::kNone) {
      collect_apply(actions);
      collect_published_position(actions);
      log_.collect_actions(applied_position_, std::min(applied_position_, get_trimmable_position()), actions);
      log_.evict_payloads(get_retained_position());
    }
    for (auto& outgoing : actions.messages) {
      fill_header(outgoing);
    }
    const ReportSignature signature = compute_report_signature();
    actions.has_report_changed = std::exchange(report_signature_, signature) != signature;
    return actions;
  }

  proto::ReplicaReport get_report() const {
    proto::ReplicaReport report;
    report.set_shard(to_underlying(shard_));
    report.set_incarnation(incarnation_);
    report.set_epoch(configuration_.epoch());
    report.set_activated_epoch(configuration_.activated().epoch());
    report.set_is_activation_published(is_activation_published());
    *report.mutable_applied() = encode_log_point(get_applied_point());
    report.set_has_waiting_write(has_waiting_write());
    for (proto::EpochStart& start :
         log_.list_epoch_starts(Epoch{configuration_.activated().epoch()}, kMaxReportedEpochCount)) {
      *report.add_later_epochs() = std::move(start);
    }
    if (!quorum_.is_member()) {
      report.set_last_epoch(to_underlying(log_.get_last_point().epoch));
      report.set_last_position(to_underlying(log_.get_last_position()));
      *report.mutable_predecessor() =
          select_predecessor(predecessor_, inherited_predecessor_, configuration_.activated(), node_);
    }
    if (primary_) {
      primary_->fill_report(report);
    }
    return report;
  }

  ReplicaStatus get_status() const {
    return {.is_primary = primary_.has_value(),
            .is_serving = is_serving(),
            .is_removed = is_unassigned_ && is_log_superseded(),
            .last_position = log_.get_last_position(),
            .applied_position = applied_position_,
            .indexed_position = indexed_position_,
            .visible_position = get_visible_position(),
            .applying_position = applying_position_.value_or(applied_position_),
            .stable_position = quorum_.get_stable_position(),
            .retained_position = get_retained_position()};
  }

  Incarnation get_incarnation() const { return incarnation_; }
  const proto::ShardConfiguration& get_configuration() const { return configuration_; }

 private:
  enum class SnapshotPhase : uint8_t { kNone, kRequested, kInstalling };
  using ReportSignature = std::tuple<Epoch, Epoch, bool, bool, uint64_t>;

  static constexpr size_t kMaxReportedEpochCount = 16;

  bool is_serving() const { return quorum_.is_member() && configuration_.forked_node().empty(); }

  LogPosition get_visible_position() const {
    return std::min(indexed_position_, quorum_.get_visibility_target());
  }

  LogPosition get_retained_position() const {
    return quorum_.is_member()
               ? std::min(get_visible_position(), std::max(quorum_.get_stable_position(), expired_position_))
               : get_visible_position();
  }

  LogPoint get_applied_point() const {
    return log_.get_point(std::max(applied_position_, initial_position_));
  }

  // Such a log may be the only copy of acknowledged writes, so it is neither replaced nor deleted.
  bool has_forked_log() const { return is_forked(configuration_, get_applied_point()); }

  // Whether a majority held every applied entry of this log at an activation after the log's last entry. That
  // a configuration does not name this node proves nothing: the node may run under another name.
  bool is_log_superseded() const {
    return (log_.get_last_point() == LogPoint{} ||
            log_.get_last_point().epoch < Epoch{configuration_.activated().epoch()}) &&
           !has_forked_log();
  }

  // These two require primary_.
  size_t count_pending_bytes() const {
    return log_.count_bytes(primary_->compute_applied_position(), log_.get_last_position());
  }
  bool is_overloaded() const { return count_pending_bytes() > options_.max_pending_bytes; }

  // The entries of earlier epochs can fill the proposal window or exceed max_pending_bytes. No write is then
  // logged before the activation.
  bool has_waiting_write() const {
    return primary_ && !is_activated(configuration_) &&
           (proposed_position_ || is_proposal_window_full() || is_overloaded());
  }

  // Whether this replica stays in sync from its activated epoch until the next one, whose majorities
  // are also majorities now. Any epoch that was activated in between has left its no-op in the log.
  bool is_in_sync_until(const proto::ActivatedEpoch& next) const {
    const LogPosition previous_position{next.position() - 1};
    return quorum_.is_member() && is_in_sync(next.members(), node_, incarnation_) &&
           admits_no_member(configuration_.activated().members(), next.members()) &&
           previous_position >= log_.get_trimmed_point().position &&
           log_.get_point(previous_position).epoch == Epoch{configuration_.activated().epoch()};
  }

  void assign_role() {
    const bool was_primary = primary_.has_value();
    primary_.reset();
    secondary_.reset();
    if (snapshot_phase_ == SnapshotPhase::kRequested) {
      snapshot_phase_ = SnapshotPhase::kNone;
    }
    // An epoch that names this incarnation began after the earlier ones had stopped, so it is newer than
    // every epoch that they accepted. That is why no epoch needs to be stored.
    const auto* member = find_member(configuration_.members(), node_);
    if (member != nullptr && member->incarnation() == incarnation_ && !configuration_.primary().empty()) {
      if (configuration_.primary() != node_ && !has_forked_log()) {
        secondary_.emplace(log_, quorum_);
      } else if (configuration_.primary() == node_ && snapshot_phase_ == SnapshotPhase::kNone) {
        primary_.emplace(configuration_, log_, quorum_, options_);
      }
    }
    if (was_primary && !primary_) {
      actions_.has_lost_primary_role = true;
      proposed_position_.reset();
    }
  }

  void receive_append_request(proto::ReplicationMessage& message) {
    if (snapshot_phase_ == SnapshotPhase::kNone && !secondary_->receive_request(message)) {
      snapshot_phase_ = SnapshotPhase::kRequested;
    }
    if (snapshot_phase_ != SnapshotPhase::kNone && message.append_request().entries().empty()) {
      secondary_->request_response();
    }
  }

  // Continues from a state that has applied everything up to point, and has no log entries.
  void reset_storage(LogPoint point) {
    log_ = ReplicaLog({.trimmed = point}, options_);
    quorum_.reset_positions(point.position);
    applied_position_ = point.position;
    indexed_position_ = point.position;
    synced_position_ = point.position;
    initial_position_ = point.position;
    if (secondary_) {
      secondary_.emplace(log_, quorum_);
      if (snapshot_phase_ == SnapshotPhase::kInstalling) {
        secondary_->request_response();
      }
    }
  }

  proto::ReplicationMessage& add_reply(const std::string& node, const proto::ReplicationMessage& request) {
    auto& reply = actions_.messages.emplace_back(OutgoingMessage{.node = node}).message;
    reply.set_receiver_incarnation(request.sender_incarnation());
    return reply;
  }

  void collect_append_response(ReplicaActions& actions) {
    auto response = secondary_->take_response(synced_position_, indexed_position_, get_visible_position());
    if (!response) {
      return;
    }
    response->set_is_installing_snapshot(snapshot_phase_ != SnapshotPhase::kNone);
    const std::string& primary = configuration_.primary();
    auto& message = actions.messages.emplace_back(OutgoingMessage{.node = primary}).message;
    message.set_receiver_incarnation(find_member(configuration_.members(), primary)->incarnation());
    *message.mutable_append_response() = std::move(*response);
  }

  void collect_apply(ReplicaActions& actions) {
    const LogPosition position = std::min(quorum_.get_published_position(), log_.get_durable_position());
    if (applying_position_ || position <= applied_position_) {
      return;
    }
    if (LogSlice batch = log_.get_batch({applied_position_ + 1, position}); !batch.entries.empty()) {
      applying_position_ = batch.get_last_position();
      actions.apply = std::move(batch);
    }
  }

  void collect_published_position(ReplicaActions& actions) {
    const LogPosition position = std::min(quorum_.get_published_position(), log_.get_durable_position());
    if (!syncing_position_ && position > synced_position_) {
      syncing_position_ = position;
      actions.published_position = log_.get_point(position);
    }
  }

  void fill_header(OutgoingMessage& outgoing) const {
    auto& message = outgoing.message;
    message.set_shard(to_underlying(shard_));
    message.set_sender_incarnation(incarnation_);
    message.set_epoch(configuration_.epoch());
    message.set_activated_epoch(configuration_.activated().epoch());
    message.set_committed_position(to_underlying(quorum_.get_committed_position()));
    message.set_published_position(to_underlying(quorum_.get_published_position()));
    message.set_stable_position(to_underlying(quorum_.get_stable_position()));
    message.set_served_position(to_underlying(quorum_.get_served_position()));
    message.set_visibility_target(to_underlying(quorum_.get_visibility_target()));
    if (message.has_fence_response()) {
      message.mutable_fence_response()->set_is_after_pause(quorum_.is_after_pause());
    }
    const auto peer = informed_peers_.find(outgoing.node);
    if (peer == informed_peers_.end() || peer->second != message.receiver_incarnation()) {
      *message.mutable_configuration() = configuration_;
    }
  }

  LogPosition get_trimmable_position() const {
    if (primary_) {
      return primary_->compute_trimmable_position();
    }
    return secondary_ ? secondary_->get_trimmable_position() : LogPosition{};
  }

  bool is_activation_published() const {
    return quorum_.is_member() &&
           quorum_.get_published_position() >= LogPosition{configuration_.activated().position()};
  }

  ReportSignature compute_report_signature() const {
    return {Epoch{configuration_.epoch()}, Epoch{configuration_.activated().epoch()},
            is_activation_published(), has_waiting_write(),
            primary_ ? primary_->compute_report_signature() : 0};
  }

  const ShardId shard_;
  const std::string node_;
  const Incarnation incarnation_;
  const ReplicaOptions options_;
  const proto::Predecessor predecessor_;
  const proto::Predecessor inherited_predecessor_;

  proto::ShardConfiguration configuration_;
  bool is_unassigned_ = false;  // Whether configuration_ exists and does not name this node.
  // The peers that are known to have configuration_.
  std::map<std::string, Incarnation> informed_peers_;

  ReplicaLog log_;
  ReadQuorum quorum_;
  // At most one is set.
  std::optional<Primary> primary_;
  std::optional<Secondary> secondary_;

  LogPosition applied_position_;
  // What applied_position_ becomes when the apply in progress completes.
  std::optional<LogPosition> applying_position_;
  // At most applied_position_.
  LogPosition indexed_position_;
  // The published position that is durable, and the one whose write is in progress.
  LogPosition synced_position_;
  std::optional<LogPosition> syncing_position_;
  // An earlier incarnation may have applied the log up to here.
  LogPosition initial_position_;
  // indexed_position_ when timer_interval_count_ was last a multiple of visibility_timeout_intervals.
  LogPosition sampled_indexed_position_{};
  // The sample before that. The texts of earlier states may be purged soon.
  LogPosition expired_position_{};
  uint64_t timer_interval_count_ = 0;
  // The last known epoch in which this incarnation is not in sync. Once it has reported that epoch, the
  // controller may activate it without raising the floor.
  Epoch excluding_epoch_{};
  // The no-op of an epoch since which this replica has been in sync, and none was admitted. No later write is
  // acknowledged before it is visible here.
  LogPosition admission_position_{};
  // The last proposal, until it is acknowledged.
  std::optional<LogPosition> proposed_position_;
  SnapshotPhase snapshot_phase_ = SnapshotPhase::kNone;

  // The actions that are known before take_actions().
  ReplicaActions actions_;
  ReportSignature report_signature_;
};

Replica::Replica(ShardId shard, std::string node, Incarnation incarnation,
                 const StoredReplicaState& stored_state, const ReplicaOptions& options)
    : state_(std::make_unique<State>(shard, std::move(node), incarnation, stored_state, options)) {}

Replica::~Replica() = default;

void Replica::set_configuration(const proto::ShardConfiguration& configuration) {
  state_->set_configuration(configuration);
}

void Replica::receive_message(const std::string& sender_node, proto::ReplicationMessage message) {
  state_->receive_message(sender_node, message);
}

void Replica::on_timer() {
  state_->on_timer();
}

Result<LogPoint> Replica::propose(std::string payload) {
  return state_->propose(std::move(payload));
}

bool Replica::is_proposal_window_full() const {
  return state_->is_proposal_window_full();
}

bool Replica::has_lagging_candidate() const {
  return state_->has_lagging_candidate();
}

Result<FenceId> Replica::start_fence(FenceWidth width) {
  return state_->start_fence(width);
}

void Replica::broadcast_fences() {
  state_->broadcast_fences();
}

void Replica::write_back(LogPosition position) {
  state_->write_back(position);
}

tl::expected<UnstableSuffix, FenceReason> Replica::get_unstable_suffix(Epoch floor) const {
  return state_->get_unstable_suffix(floor);
}

std::optional<std::vector<LogEntryPointer>> Replica::list_published_records() const {
  return state_->list_published_records();
}

void Replica::set_unconfirmed_pause(PauseId pause) {
  state_->set_unconfirmed_pause(pause);
}

void Replica::set_disk_low(bool is_disk_low) {
  state_->set_disk_low(is_disk_low);
}

void Replica::on_apply_queue_advanced() {
  state_->on_apply_queue_advanced();
}

void Replica::on_log_written() {
  state_->on_log_written();
}

void Replica::on_log_read(LogSlice slice) {
  state_->on_log_read(std::move(slice));
}

void Replica::trim_log(LogPosition position) {
  state_->trim_log(position);
}

void Replica::on_entries_applied() {
  state_->on_entries_applied();
}

void Replica::on_entries_indexed() {
  state_->on_entries_indexed();
}

void Replica::on_published_position_synced() {
  state_->on_published_position_synced();
}

void Replica::on_snapshot_finished(LogPoint installed) {
  state_->on_snapshot_finished(installed);
}

ReplicaActions Replica::take_actions() {
  return state_->take_actions();
}

proto::ReplicaReport Replica::get_report() const {
  return state_->get_report();
}

ReplicaStatus Replica::get_status() const {
  return state_->get_status();
}

Incarnation Replica::get_incarnation() const {
  return state_->get_incarnation();
}

const proto::ShardConfiguration& Replica::get_configuration() const {
  return state_->get_configuration();
}

}  // namespace driftless
