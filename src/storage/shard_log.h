// The stored part of one replica's log.
#pragma once

#include <deque>
#include <memory>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "common/types.h"
#include "proto/write.pb.h"
#include "replication/replica_actions.h"

namespace driftless {

class Tables;

// Every write is atomic, and durable after the next Database::sync(). One thread at a time may write, while
// others read.
class ShardLog {
 public:
  ShardLog(const Tables& tables, ShardId shard) : tables_(tables), shard_(shard) {}

  // Call it before any write.
  [[nodiscard]] Result<StoredReplicaState> load_state();

  // Replaces all entries from slice.first_position onward.
  [[nodiscard]] Status write_entries(const LogSlice& slice);
  // Durable after the next Database::sync_logs(), as the entries are.
  [[nodiscard]] Status write_published_position(LogPoint point);
  // Deletes the entries up to and including last_trimmed.
  [[nodiscard]] Status trim_entries(LogPoint last_trimmed);
  [[nodiscard]] Result<LogSlice> read_entries(LogRange range) const;
  // Visits the puts and deletes of the entries after position, whether they are committed or not.
  [[nodiscard]] Status visit_mutations(LogPosition position,
                                       Callback<void(const proto::Mutation&)> visitor) const;

 private:
  LogPosition get_last_position() const EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return trimmed_position_ + digests_.size();
  }

  const Tables& tables_;
  const ShardId shard_;
  mutable Mutex mutex_;
  LogPosition trimmed_position_ GUARDED_BY(mutex_) = LogPosition{};
  // The RowSummary::digest of each entry after trimmed_position_.
  std::deque<uint64_t> digests_ GUARDED_BY(mutex_);
  // The value of the row at position 0, which holds the published position. Empty if there is no such row.
  std::string published_row_;
};

}  // namespace driftless
