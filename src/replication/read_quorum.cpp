#include "replication/read_quorum.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/result.h"
#include "replication/configuration.h"

namespace driftless {

ReadQuorum::ReadQuorum(LogPosition applied_position, const ReplicaOptions& options)
    : fence_timeout_intervals_(options.fence_timeout_intervals),
      committed_position_(applied_position),
      published_position_(applied_position),
      visibility_target_(applied_position) {}

void ReadQuorum::set_activated_epoch(const proto::ActivatedEpoch& activated, const std::string& node,
                                     Incarnation incarnation) {
  activated_epoch_ = Epoch{activated.epoch()};
  is_member_ = is_in_sync(activated.members(), node, incarnation);
  majority_ = compute_majority(activated.members());
  peers_.clear();
  if (!is_member_) {
    fail_fences();
    return;
  }
  missing_weight_ =
      compute_quorum_weight(activated.members()) - get_vote_weight(*find_member(activated.members(), node));
  for (const auto& member : activated.members()) {
    if (member.is_in_sync() && member.node() != node) {
      peers_.push_back({.node = member.node(),
                        .incarnation = member.incarnation(),
                        .vote_weight = get_vote_weight(member)});
    }
  }
  // Each node starts with its successor by name, so the shards of a group share one message.
  std::ranges::sort(peers_, {}, [&](const Peer& peer) { return std::pair(peer.node < node, peer.node); });
  raise_committed_position(LogPosition{activated.position()});
  is_retransmission_due_ = true;
}

void ReadQuorum::demote_evicted_peers(const MemberList& members) {
  std::ranges::stable_partition(
      peers_, [&](const Peer& peer) { return is_in_sync(members, peer.node, peer.incarnation); });
}

template <typename Value>
Value ReadQuorum::compute_majority_value(Value Peer::*field, Value own_value) const {
  Value best_value = missing_weight_ == 0 ? own_value : Value{};
  for (const auto& candidate : peers_) {
    const Value value = std::min(candidate.*field, own_value);
    size_t weight = 0;
    for (const Peer& peer : peers_) {
      weight += peer.*field >= value ? peer.vote_weight : 0;
    }
    if (weight >= missing_weight_) {
      best_value = std::max(best_value, value);
    }
  }
  return best_value;
}

void ReadQuorum::raise_committed_position(LogPosition position) {
  committed_position_ = std::max(committed_position_, position);
  if (is_member_) {
    raise_published_position(compute_majority_value(&Peer::committed_position, committed_position_));
  }
}

void ReadQuorum::raise_published_position(LogPosition position) {
  published_position_ = std::max(published_position_, position);
  committed_position_ = std::max(committed_position_, position);
}

void ReadQuorum::reset_positions(LogPosition position) {
  DRIFTLESS_CHECK(!is_member_);
  committed_position_ = position;
  published_position_ = position;
}

void ReadQuorum::raise_stable_position(LogPosition position) {
  stable_position_ = std::max(stable_position_, position);
}

void ReadQuorum::raise_served_position(LogPosition position) {
  served_position_ = std::max(served_position_, position);
  raise_stable_position(compute_majority_value(&Peer::served_position, served_position_));
}

void ReadQuorum::write_back(LogPosition position) {
  if (is_member_ && position > std::max(stable_position_, write_back_position_)) {
    write_back_position_ = position;
    is_retransmission_due_ = true;
    raise_served_position(position);
  }
}

void ReadQuorum::raise_visibility_target(LogPosition position) {
  visibility_target_ = std::max(visibility_target_, position);
}

void ReadQuorum::observe_message(const std::string& sender_node, const proto::ReplicationMessage& message) {
  const auto peer = std::find_if(peers_.begin(), peers_.end(), [&](const Peer& candidate) {
    return candidate.incarnation == message.sender_incarnation() && candidate.node == sender_node;
  });
  if (peer == peers_.end() || Epoch{message.activated_epoch()} != activated_epoch_) {
    return;
  }
  // What is committed in this epoch is in the log of every member, so the positions apply here too.
  peer->committed_position = std::max(peer->committed_position, LogPosition{message.committed_position()});
  raise_published_position(LogPosition{message.published_position()});
  raise_committed_position(LogPosition{message.committed_position()});
  peer->served_position = std::max(peer->served_position, LogPosition{message.served_position()});
  raise_served_position(peer->served_position);
  raise_stable_position(LogPosition{message.stable_position()});
  if (message.has_fence_response()) {
    if (message.fence_response().round() >= peer->confirmed_fence) {
      peer->confirmed_fence = message.fence_response().round();
      peer->is_after_pause = message.fence_response().is_after_pause();
    }
    if (peer->confirmed_fence > confirmed_fence_) {
      std::rotate(peers_.begin(), peer, peer + 1);
    }
    confirm_fences();
  }
}

void ReadQuorum::broadcast_fences() {
  is_retransmission_due_ |= started_fence_ > confirmed_fence_;
}

FenceId ReadQuorum::start_fence(FenceWidth width) {
  DRIFTLESS_CHECK(is_member_);
  needs_all_peers_ |= width == FenceWidth::kAllPeers;
  started_fence_ = sent_fence_ + 1;
  return started_fence_;
}

void ReadQuorum::set_unconfirmed_pause(PauseId pause) {
  if (std::exchange(last_pause_, pause) != pause) {
    last_fence_before_pause_ = pause == 0 ? std::nullopt : std::optional(sent_fence_);
    confirm_fences();
  }
}

bool ReadQuorum::is_pause_confirmed() const {
  const auto has_answered = [&](const Peer& peer) { return peer.confirmed_fence > last_fence_before_pause_; };
  return std::ranges::all_of(peers_, has_answered) || std::ranges::any_of(peers_, [&](const Peer& peer) {
           return has_answered(peer) && !peer.is_after_pause;
         });
}

void ReadQuorum::confirm_fences() {
  if (is_after_pause() && !is_pause_confirmed()) {
    return;
  }
  last_fence_before_pause_.reset();
  const FenceId fence = compute_majority_value(&Peer::confirmed_fence, sent_fence_);
  if (fence <= confirmed_fence_) {
    return;
  }
  confirmed_fence_ = fence;
  unreported_confirmed_fence_ = fence;
  waiting_intervals_ = 0;
  if (!confirmed_fences_.empty() && confirmed_fences_.back().position == committed_position_) {
    confirmed_fences_.back().id = fence;
  } else {
    confirmed_fences_.push_back({fence, committed_position_});
  }
}

void ReadQuorum::fail_fences() {
  unreported_failed_fence_ = started_fence_;
  write_back_position_ = {};
  sent_fence_ = started_fence_;
  confirmed_fence_ = started_fence_;
  confirmed_fences_.clear();
  waiting_intervals_ = 0;
}

bool ReadQuorum::is_waiting_for_peers() const {
  return confirmed_fence_ < sent_fence_ || write_back_position_ > stable_position_ ||
         (!confirmed_fences_.empty() && confirmed_fences_.back().position > published_position_);
}

void ReadQuorum::on_timer() {
  if (!is_waiting_for_peers()) {
    waiting_intervals_ = 0;
  } else if (++waiting_intervals_ > fence_timeout_intervals_) {
    fail_fences();
  } else if (waiting_intervals_ > 1) {
    is_retransmission_due_ = true;
  }
}

void ReadQuorum::collect_actions(LogPosition indexed_position, ReplicaActions& actions) {
  // With a majority of three or more, a position learned from one peer needs a second round to be published.
  const bool has_position_to_publish =
      committed_position_ > std::max(published_position_, sent_committed_position_);
  // Only the responses to a new round show what the peers know after the pause. It starts without a
  // read, and again after a timeout, because the peers that can confirm the pause may be paused later.
  if (is_member_ && is_after_pause() &&
      (last_fence_before_pause_ == sent_fence_ || confirmed_fence_ == sent_fence_)) {
    started_fence_ = sent_fence_ + 1;
  }
  if (started_fence_ > sent_fence_ ||
      (is_waiting_for_peers() && (is_retransmission_due_ || has_position_to_publish))) {
    const bool asks_all_peers = std::exchange(needs_all_peers_, false) || is_retransmission_due_ ||
                                has_position_to_publish || is_after_pause();
    sent_fence_ = started_fence_;
    sent_committed_position_ = committed_position_;
    for (const auto& peer : peers_ | std::views::take(asks_all_peers ? peers_.size() : majority_ - 1)) {
      auto& outgoing = actions.messages.emplace_back(OutgoingMessage{.node = peer.node});
      outgoing.message.set_receiver_incarnation(peer.incarnation);
      outgoing.message.mutable_fence_request()->set_round(sent_fence_);
    }
    confirm_fences();
  }
  is_retransmission_due_ = false;

  actions.failed_fence = std::exchange(unreported_failed_fence_, 0);
  actions.confirmed_fence = std::exchange(unreported_confirmed_fence_, 0);
  while (!confirmed_fences_.empty() && confirmed_fences_.front().position <= indexed_position) {
    actions.completed_fence = confirmed_fences_.front().id;
    confirmed_fences_.pop_front();
  }
}

}  // namespace driftless
