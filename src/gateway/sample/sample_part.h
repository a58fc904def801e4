// The index of the sampled passages of one shard.
#pragma once

#include <absl/functional/function_ref.h>

#include "index/shard_index.h"

namespace driftless {

namespace proto {
class SampleRowsResponse;
}

// Not thread-safe.
class SamplePartBuilder {
 public:
  SamplePartBuilder(SpaceId space, SpaceScorerPointer scorer, size_t expected_row_count);

  // Fails with kCorruption for a malformed page.
  [[nodiscard]] Status add_page(const proto::SampleRowsResponse& page);
  // About the memory that the finished part will take.
  size_t get_size_bytes() const { return size_bytes_; }
  // Builds the layouts on all cores, at background priority. Returns null once should_continue, which only
  // the calling thread calls, returns false.
  IndexSnapshotPointer build_snapshot(absl::FunctionRef<bool()> should_continue);

 private:
  ShardIndex index_;
  Version row_count_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace driftless
