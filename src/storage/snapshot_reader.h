// Exports a shard's applied state, for a replica that the log can no longer catch up.
#pragma once

#include <memory>

#include "common/result.h"
#include "common/types.h"
#include "proto/storage.pb.h"

namespace driftless {

class Tables;

// Reads the state at the time of its construction. Not thread-safe.
class SnapshotReader {
 public:
  SnapshotReader(const Tables& tables, ShardId shard);
  ~SnapshotReader();

  // Returns the next rows, up to about max_bytes. Fails with kUnavailable if the shard was not complete.
  [[nodiscard]] Result<proto::SnapshotChunk> read_chunk(size_t max_bytes);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
