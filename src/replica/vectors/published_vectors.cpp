#include "replica/vectors/published_vectors.h"

#include <algorithm>

namespace driftless {
namespace {

// Removes and returns those before end_position.
std::vector<VerifiedSnapshot> take_snapshots(std::deque<VerifiedSnapshot>& snapshots,
                                             LogPosition end_position) {
  std::vector<VerifiedSnapshot> taken;
  for (; !snapshots.empty() && snapshots.front().position < end_position; snapshots.pop_front()) {
    taken.push_back(std::move(snapshots.front()));
  }
  return taken;
}

}  // namespace

bool PublishedVectors::set_status(VectorStatus status, uint64_t drift_count) {
  std::vector<VerifiedSnapshot> invalid_snapshots;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  if (status.state != proto::REPLICA_VERIFIED) {
    invalid_snapshots = take_snapshots(retained_snapshots_, kMaxLogPosition);
  }
  const bool is_changed = status.report.state() != status_.report.state() ||
                          status.needs_repair_grant != status_.needs_repair_grant;
  if (status_.report.state() == proto::REPLICA_REPAIRING &&
      status.report.state() == proto::REPLICA_VERIFIED) {
    return_limiter_.record_return(Clock::now());
  }
  status_ = std::move(status);
  complete_position_ = position_;
  *drift_count_ = drift_count;
  return is_changed;
}

bool PublishedVectors::permits_scans() const {
  const MutexLock lock(mutex_);
  return status_.state == proto::REPLICA_VERIFIED;
}

bool PublishedVectors::is_reported_verified() const {
  const MutexLock lock(mutex_);
  return status_.report.state() == proto::REPLICA_VERIFIED;
}

void PublishedVectors::retain_snapshot(LogPosition next_position) {
  const MutexLock lock(mutex_);
  if (status_.state == proto::REPLICA_VERIFIED) {
    retained_snapshots_.push_back(
        {index_.peek_snapshot(), *drift_count_, position_, drift_count_, complete_position_});
  }
  position_ = next_position;
}

void PublishedVectors::release_snapshots(LogPosition end_position) {
  std::vector<VerifiedSnapshot> released_snapshots;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  released_snapshots = take_snapshots(retained_snapshots_, end_position);
}

tl::expected<VerifiedSnapshot, proto::ExclusionReason> PublishedVectors::acquire_snapshot(
    size_t query_count, LogPosition position) {
  const MutexLock lock(mutex_);
  if (status_.state == proto::REPLICA_VERIFIED) {
    VerifiedSnapshot snapshot{index_.get_snapshot(), *drift_count_, position_, drift_count_,
                              complete_position_};
    if (const auto retained =
            std::ranges::lower_bound(retained_snapshots_, position, {}, &VerifiedSnapshot::position);
        retained != retained_snapshots_.end()) {
      snapshot = *retained;
    }
    if (query_count > 0 && !return_limiter_.admit_scan(snapshot.index->get_row_count(),
                                                       replica_.node.get_scan_queueing_delay, Clock::now())) {
      return tl::unexpected(proto::EXCLUSION_REPAIRING);
    }
    if (status_.report.state() == proto::REPLICA_VERIFIED || query_count == 0 ||
        plain_scan_limiter_.admit_rows(query_count * snapshot.index->count_rows_without_layout(),
                                       Clock::now())) {
      return snapshot;
    }
  }
  switch (status_.report.state()) {
    case proto::REPLICA_DRIFTED:
      return tl::unexpected(proto::EXCLUSION_DRIFTED);
    case proto::REPLICA_REPAIRING:
      return tl::unexpected(proto::EXCLUSION_REPAIRING);
    default:
      return tl::unexpected(proto::EXCLUSION_UNVERIFIED);
  }
}

void PublishedVectors::add_to_report(proto::VectorReport& report) const {
  const MutexLock lock(mutex_);
  *report.add_spaces() = status_.report;
  report.set_needs_repair_grant(report.needs_repair_grant() || status_.needs_repair_grant);
}

}  // namespace driftless
