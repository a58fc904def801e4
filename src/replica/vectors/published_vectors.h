// What searches and heartbeats see of one replica's vectors in one space. They never wait for its writers.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "common/concurrency/mutex.h"
#include "index/shard_index.h"
#include "proto/search.pb.h"
#include "replica/vectors/plain_scan_limiter.h"
#include "replica/vectors/replica_context.h"
#include "replica/vectors/return_limiter.h"

namespace driftless {

// A snapshot of one replica's index in one space, taken while the replica was verified.
struct VerifiedSnapshot {
  // Call it before replying. If it is false, a drift was found during the scan: discard the hits.
  bool is_still_verified() const { return *current_drift_count == drift_count; }

  IndexSnapshotPointer index;
  uint64_t drift_count = 0;  // Of the replica, when the snapshot was taken.
  LogPosition position{};    // The index has no effect of a later entry.
  std::shared_ptr<const std::atomic<uint64_t>> current_drift_count;
  LogPosition complete_position{};  // The index has the effects of all entries up to this one.
};

struct VectorStatus {
  proto::SpaceReport report;
  // Of the vectors alone. The report's state also waits for the layouts.
  proto::ReplicaState state{};
  bool needs_repair_grant = false;
};

// Thread-safe. Its lock is held only to copy values. replica and index must outlive its use.
class PublishedVectors {
 public:
  PublishedVectors(ReplicaContext& replica, const ShardIndex& index, LogPosition position)
      : replica_(replica), index_(index), position_(position) {}

  // drift_count is the number of drifts that the replica has had. Returns true if the controller has to be
  // told.
  bool set_status(VectorStatus status, uint64_t drift_count);
  // Keeps the index as it is before the entry at next_position. Call it before that entry changes the index.
  void retain_snapshot(LogPosition next_position);
  void release_snapshots(LogPosition end_position);

  // Counts as a search, which makes the index build layouts even during a bulk load.
  [[nodiscard]] tl::expected<VerifiedSnapshot, proto::ExclusionReason> acquire_snapshot(size_t query_count,
                                                                                        LogPosition position);
  bool permits_scans() const;
  bool is_reported_verified() const;
  // Appends this space.
  void add_to_report(proto::VectorReport& report) const;

 private:
  ReplicaContext& replica_;
  const ShardIndex& index_;
  mutable Mutex mutex_;
  VectorStatus status_ GUARDED_BY(mutex_);
  // Changes only under mutex_.
  const std::shared_ptr<std::atomic<uint64_t>> drift_count_ = std::make_shared<std::atomic<uint64_t>>();
  LogPosition position_ GUARDED_BY(mutex_);             // Raised before the index changes.
  LogPosition complete_position_ GUARDED_BY(mutex_){};  // Raised after the index is published.
  // Earlier states of the index, by ascending position. Empty unless the vectors are verified.
  std::deque<VerifiedSnapshot> retained_snapshots_ GUARDED_BY(mutex_);
  PlainScanLimiter plain_scan_limiter_ GUARDED_BY(mutex_){replica_.node.core_count};
  ReturnLimiter return_limiter_ GUARDED_BY(mutex_);
};

}  // namespace driftless
