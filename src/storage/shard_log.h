// The stored part of one replica's log.
#pragma once

#include <memory>

#include "common/result.h"
#include "common/types.h"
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
  // Deletes the entries up to and including last_trimmed.
  [[nodiscard]] Status trim_entries(LogPoint last_trimmed);
  [[nodiscard]] Result<LogSlice> read_entries(LogRange range) const;

 private:
  const Tables& tables_;
  const ShardId shard_;
  LogPosition trimmed_position_ = 0;
  LogPosition last_position_ = 0;
};

}  // namespace driftless
