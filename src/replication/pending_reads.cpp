#include "replication/pending_reads.h"

#include <limits>

namespace driftless {
namespace {

constexpr size_t kMaxReadCount = 20'000;
// A read that arrives within this long after a failed fence continues the stall.
constexpr Duration kFailureRetention = std::chrono::seconds(1);

}  // namespace

void PendingReads::add_read(Replica& replica, ReadKind kind, TimePoint now, ReadCallback on_finished) {
  if (unconfirmed_reads_.size() + confirmed_reads_.size() + stale_scans_.size() >= kMaxReadCount) {
    on_finished(make_error(ErrorCode::kOverloaded, "{} reads are waiting for shard {}", kMaxReadCount,
                           replica.get_configuration().shard()));
    return;
  }
  const bool is_scan = kind == ReadKind::kScan;
  // Beside a scan, a slow peer costs less than the messages to all peers.
  const Result<FenceId> fence =
      replica.start_fence(is_scan ? FenceWidth::kFewestPeers : FenceWidth::kAllPeers);
  if (!fence) {
    on_finished(tl::unexpected(fence.error()));
    return;
  }
  stall_start_time_ = now - get_stall_duration(now);
  unconfirmed_reads_.push_back({*fence,
                                is_scan ? std::optional(replica.get_status().visible_position) : std::nullopt,
                                std::move(on_finished)});
}

bool PendingReads::wait_until_stable(const Replica& replica, LogPosition position,
                                     Callback<void(Status)> on_stable) {
  const ReplicaStatus status = replica.get_status();
  if (!status.is_serving) {
    on_stable(make_error(ErrorCode::kUnavailable, "the replica was evicted during the read"));
  } else if (position <= status.stable_position) {
    on_stable({});
  } else {
    unstable_reads_.emplace(position, std::move(on_stable));
    return true;
  }
  return false;
}

void PendingReads::release_through(LogPosition last_position, const Status& status) {
  while (!unstable_reads_.empty() && unstable_reads_.begin()->first <= last_position) {
    unstable_reads_.extract(unstable_reads_.begin()).mapped()(status);
  }
}

void PendingReads::finish_through(std::deque<Read>& reads, FenceId last_fence,
                                  const Result<ValidState>& outcome) {
  while (!reads.empty() && reads.front().fence <= last_fence) {
    ReadCallback on_finished = std::move(reads.front().on_finished);
    reads.pop_front();
    on_finished(outcome);
  }
}

void PendingReads::finish_reads(const ReplicaActions& actions, TimePoint now) {
  release_through(actions.stable_position, {});
  if (actions.failed_fence != 0) {
    failure_time_ = unconfirmed_reads_.empty() ? failure_time_ : now;
    const auto error = make_error(ErrorCode::kUnavailable, "no majority of the shard confirmed the read");
    finish_through(confirmed_reads_, actions.failed_fence, error);
    finish_through(stale_scans_, actions.failed_fence, error);
    finish_through(unconfirmed_reads_, actions.failed_fence, error);
    release_through(kMaxLogPosition, error);
  }
  if (actions.confirmed_fence > actions.failed_fence) {
    failure_time_.reset();
    stall_start_time_ = now;
  }
  while (!unconfirmed_reads_.empty() && unconfirmed_reads_.front().fence <= actions.confirmed_fence) {
    Read read = std::move(unconfirmed_reads_.front());
    unconfirmed_reads_.pop_front();
    if (!read.scanned_position) {
      confirmed_reads_.push_back(std::move(read));
    } else if (*read.scanned_position >= actions.min_scanned_position) {
      read.on_finished(ValidState::kInitial);
    } else {
      read.required_position = actions.min_scanned_position;
      stale_scans_.push_back(std::move(read));
    }
  }
  while (!stale_scans_.empty() && stale_scans_.front().required_position <= actions.visible_position) {
    ReadCallback on_finished = std::move(stale_scans_.front().on_finished);
    stale_scans_.pop_front();
    on_finished(ValidState::kCurrent);
  }
  finish_through(confirmed_reads_, actions.completed_fence, ValidState::kCurrent);
}

void PendingReads::fail_reads(const Error& error) {
  release_through(kMaxLogPosition, tl::unexpected(error));
  for (std::deque<Read>* reads : {&confirmed_reads_, &stale_scans_, &unconfirmed_reads_}) {
    finish_through(*reads, std::numeric_limits<FenceId>::max(), tl::unexpected(error));
  }
}

Duration PendingReads::get_stall_duration(TimePoint now) const {
  const bool has_recent_failure = failure_time_ && now - *failure_time_ < kFailureRetention;
  return unconfirmed_reads_.empty() && !has_recent_failure ? Duration::zero() : now - stall_start_time_;
}

}  // namespace driftless
