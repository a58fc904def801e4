#include "replication/primary.h"

#include <algorithm>
#include <memory>

namespace driftless {
namespace {

// A member that makes progress may lag by this many times max_retained_bytes, so that a snapshot is still of
// use when its transfer ends.
constexpr size_t kCatchUpRetentionFactor = 16;

}  // namespace

Primary::Primary(const proto::ShardConfiguration& configuration, ReplicaLog& log, const ReadQuorum& quorum,
                 const ReplicaOptions& options)
    : log_(log), quorum_(quorum), options_(options), no_op_position_(log.get_last_position() + 1) {
  auto no_op = std::make_shared<proto::LogEntry>();
  no_op->set_epoch(configuration.epoch());
  log_.append(std::move(no_op));
  for (const auto& member : configuration.members()) {
    members_.push_back({.node = member.node(),
                        .incarnation = member.incarnation(),
                        .is_in_sync = member.is_in_sync(),
                        .is_self = member.node() == configuration.primary(),
                        .stream_start_position = no_op_position_ - 1,
                        .sent_position = no_op_position_ - 1});
  }
}

void Primary::record_progress(Member& member, LogPosition durable_position, LogPosition applied_position,
                              LogPosition synced_position) {
  member.silent_intervals = 0;
  if (durable_position > member.durable_position) {
    member.durable_position = durable_position;
    member.log_wait_intervals = 0;
  }
  if (synced_position > member.synced_position) {
    member.synced_position = synced_position;
    member.log_wait_intervals = 0;
  }
  if (applied_position > member.applied_position) {
    member.applied_position = applied_position;
    member.apply_wait_intervals = 0;
  }
}

void Primary::restart_stream(Member& member, LogPosition position) {
  member.stream_start_position = position;
  member.sent_position = position;
  member.is_probing = position > member.matched_position;
  member.is_probe_due = member.is_probing;
  ++member.generation;
}

void Primary::receive_response(const std::string& sender_node, const proto::ReplicationMessage& message) {
  const auto member = std::find_if(members_.begin(), members_.end(), [&](const Member& candidate) {
    return candidate.incarnation == message.sender_incarnation() && candidate.node == sender_node;
  });
  if (member == members_.end()) {
    return;
  }
  const auto& response = message.append_response();
  record_progress(*member, LogPosition{response.durable_position()}, LogPosition{response.applied_position()},
                  LogPosition{response.synced_position()});
  member->matched_position = std::max(member->matched_position, LogPosition{response.matched_position()});
  member->visible_position = std::max(member->visible_position, LogPosition{response.visible_position()});
  if (response.is_installing_snapshot() || member->is_installing_snapshot) {
    member->log_wait_intervals = 0;
    member->apply_wait_intervals = 0;
  }
  // A long queue evicts no member, but writes must not begin to wait for it either.
  if (response.has_apply_queue_advanced() && member->is_in_sync) {
    member->apply_wait_intervals = 0;
  }
  if (member->is_installing_snapshot && !response.is_installing_snapshot()) {
    restart_stream(*member, log_.get_last_position());
  }
  member->is_installing_snapshot = response.is_installing_snapshot();
  if (response.has_rejection() && response.rejection().generation() == member->generation) {
    handle_rejection(*member, response.rejection());
  }
  if (member->matched_position > member->sent_position ||
      (member->is_probing && member->matched_position == member->sent_position)) {
    restart_stream(*member, member->matched_position);
  }
}

void Primary::handle_rejection(Member& member, const proto::AppendRejection& rejection) {
  const LogPosition position =
      std::max(member.matched_position,
               log_.find_match_candidate({Epoch{rejection.epoch()}, LogPosition{rejection.position()}}));
  // Repeating a rejected probe at once would never end, so that is left to the retransmission timer.
  if (!member.is_probing || position != member.sent_position) {
    restart_stream(member, position);
  }
}

void Primary::update_own_progress(LogPosition applied_position, LogPosition synced_position) {
  for (auto& member : members_) {
    if (member.is_self) {
      record_progress(member, log_.get_durable_position(), applied_position, synced_position);
    }
  }
}

void Primary::on_own_apply_queue_advanced() {
  for (auto& member : members_) {
    if (member.is_self) {
      member.apply_wait_intervals = 0;
    }
  }
}

void Primary::on_timer() {
  for (auto& member : members_) {
    const bool is_log_due = member.durable_position < log_.get_last_position() ||
                            member.synced_position < member.applied_position;
    const bool is_apply_due = member.applied_position < quorum_.get_published_position();
    const bool is_response_due =
        is_log_due || member.applied_position < quorum_.get_committed_position() ||
        member.visible_position < std::min(member.applied_position, quorum_.get_visibility_target());
    member.log_wait_intervals = is_log_due ? member.log_wait_intervals + 1 : 0;
    member.apply_wait_intervals = is_apply_due ? member.apply_wait_intervals + 1 : 0;
    member.silent_intervals = is_response_due && !member.is_self ? member.silent_intervals + 1 : 0;
    // A probe resends no entries: a member that lacks some rejects it, and a slow one does not.
    if (member.silent_intervals > 0 && member.silent_intervals % options_.retransmission_intervals == 0) {
      member.is_probe_due = true;
    }
  }
}

void Primary::collect_requests(ReplicaActions& actions) {
  for (auto& member : members_) {
    if (member.is_self || member.incarnation == 0) {
      continue;
    }
    if (member.sent_position < log_.get_trimmed_point().position) {
      restart_stream(member, log_.get_trimmed_point().position);
    }
    if (!member.is_installing_snapshot && !member.is_probing) {
      stream_entries(member, actions);
    }
    if (member.is_probe_due || needs_positions(member)) {
      add_request(member, {}, actions);
    } else if (member.is_in_sync && (member.sent_stable_position < quorum_.get_stable_position() ||
                                     member.sent_visibility_target < quorum_.get_visibility_target())) {
      add_message(member, actions);
    }
  }
}

void Primary::stream_entries(Member& member, ReplicaActions& actions) {
  const LogPosition window_start = std::max(member.durable_position, member.stream_start_position);
  while (member.sent_position < log_.get_last_position() &&
         log_.count_bytes(window_start, member.sent_position) < options_.max_in_flight_bytes) {
    const LogSlice batch = log_.get_batch({member.sent_position + 1, log_.get_last_position()});
    if (batch.entries.empty()) {
      return;
    }
    add_request(member, batch, actions);
  }
}

bool Primary::needs_positions(const Member& member) const {
  if (member.is_installing_snapshot || member.is_probing || is_stalled(member)) {
    return false;
  }
  if (member.is_in_sync && member.sent_committed_position < quorum_.get_committed_position()) {
    return true;
  }
  // An in-sync member that forms a majority with the primary publishes the committed position by itself.
  const bool can_publish = member.is_in_sync && quorum_.get_majority() <= 2;
  return !can_publish && member.sent_published_position < quorum_.get_published_position();
}

proto::ReplicationMessage& Primary::add_message(Member& member, ReplicaActions& actions) {
  auto& message = actions.messages.emplace_back(OutgoingMessage{.node = member.node}).message;
  message.set_receiver_incarnation(member.incarnation);
  member.sent_stable_position = quorum_.get_stable_position();
  member.sent_visibility_target = quorum_.get_visibility_target();
  return message;
}

void Primary::add_request(Member& member, const LogSlice& batch, ReplicaActions& actions) {
  auto& request = *add_message(member, actions).mutable_append_request();
  request.set_previous_position(to_underlying(member.sent_position));
  request.set_previous_epoch(to_underlying(log_.get_point(member.sent_position).epoch));
  request.set_trimmed_position(to_underlying(log_.get_trimmed_point().position));
  request.set_trimmable_position(to_underlying(compute_trimmable_position()));
  request.set_generation(member.generation);
  for (const auto& entry : batch.entries) {
    *request.add_entries() = *entry;
  }
  member.sent_position = member.sent_position + batch.entries.size();
  member.sent_committed_position = quorum_.get_committed_position();
  member.sent_published_position = quorum_.get_published_position();
  member.is_probe_due = false;
}

LogPosition Primary::compute_in_sync_minimum(LogPosition Member::*field) const {
  LogPosition position = log_.get_last_position();
  for (const auto& member : members_) {
    if (member.is_in_sync) {
      position = std::min(position, member.*field);
    }
  }
  return position;
}

LogPosition Primary::compute_replicated_position() const {
  return compute_in_sync_minimum(&Member::durable_position);
}

LogPosition Primary::compute_indexed_position() const {
  return compute_in_sync_minimum(&Member::applied_position);
}

LogPosition Primary::compute_applied_position() const {
  LogPosition position = quorum_.get_published_position();
  for (const auto& member : members_) {
    // The applied position of a member that has not responded in this epoch is unknown.
    if (member.is_in_sync && member.durable_position > LogPosition{}) {
      position = std::min(position, member.applied_position);
    }
  }
  return position;
}

LogPosition Primary::compute_acknowledged_position(LogPosition own_visible_position) const {
  LogPosition position = own_visible_position;
  for (const auto& member : members_) {
    if (member.is_in_sync && !member.is_self) {
      position = std::min(position, member.visible_position);
    }
  }
  return position >= no_op_position_ ? position : LogPosition{};
}

LogPosition Primary::compute_synced_position() const {
  return compute_in_sync_minimum(&Member::synced_position);
}

LogPosition Primary::compute_trimmable_position() const {
  const LogPosition published_position = quorum_.get_published_position();
  LogPosition position = published_position;
  for (const auto& member : members_) {
    if (member.durable_position < position) {
      const size_t limit_bytes =
          options_.max_retained_bytes * (is_stalled(member) || is_disk_low_ ? 1 : kCatchUpRetentionFactor);
      position = std::min(position, std::max(member.durable_position,
                                             log_.find_suffix_start(published_position, limit_bytes)));
    }
  }
  return position;
}

bool Primary::is_stalled(const Member& member) const {
  return std::max(member.silent_intervals, member.log_wait_intervals) >= options_.log_stall_intervals ||
         member.apply_wait_intervals >= options_.apply_stall_intervals;
}

bool Primary::is_admission_candidate(const Member& member) const {
  // The stall counters start at zero in each epoch, so a member that was evicted because it applies nothing
  // must first apply the entries of the earlier epochs.
  return !member.is_in_sync && member.durable_position >= no_op_position_ && !is_stalled(member) &&
         member.applied_position >= std::min(no_op_position_, quorum_.get_published_position()) &&
         !member.is_installing_snapshot && member.durable_position >= log_.get_trimmed_point().position;
}

// The log is trimmed once it is durable on the members, and count_bytes() omits the trimmed entries.
bool Primary::has_apply_backlog(const Member& member) const {
  return member.applied_position < log_.get_trimmed_point().position;
}

bool Primary::has_lagging_candidate() const {
  return std::ranges::any_of(members_, [this](const Member& member) {
    return is_admission_candidate(member) && has_apply_backlog(member);
  });
}

bool Primary::is_caught_up(const Member& member) const {
  return is_admission_candidate(member) && !has_apply_backlog(member) &&
         log_.count_bytes(member.applied_position, compute_in_sync_minimum(&Member::applied_position)) <=
             options_.max_admission_lag_bytes;
}

void Primary::fill_report(proto::ReplicaReport& report) const {
  report.set_prepared_position(to_underlying(is_prepared() ? no_op_position_ : LogPosition{}));
  for (const auto& member : members_) {
    if (is_stalled(member)) {
      report.add_stalled_nodes(member.node);
    } else if (is_caught_up(member)) {
      report.add_caught_up_nodes(member.node);
    }
  }
}

uint64_t Primary::compute_report_signature() const {
  uint64_t signature = is_prepared() ? 1 : 0;
  for (const auto& member : members_) {
    signature = signature * 3 + (is_stalled(member) ? 1 : 0) + (is_caught_up(member) ? 2 : 0);
  }
  return signature;
}

}  // namespace driftless
