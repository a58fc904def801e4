// Divides a batch between the children of its shard. Has no I/O.
#pragma once

#include <vector>

#include "placement/shard_map.h"
#include "proto/write.pb.h"

namespace driftless {

struct BatchPart {
  ShardId shard{};
  proto::WriteBatch batch;
  // For each of its mutations or documents, the index in the whole batch.
  std::vector<int> element_indexes;
};

// Omits a child that gets no element, unless the batch has none. Lines keep their indexes, so the request
// records that the children have inherited apply.
[[nodiscard]] Result<std::vector<BatchPart>> divide_batch(const ShardMap& shard_map, ShardId parent,
                                                          proto::WriteBatch batch);

// Adds the reply to a part to that of the whole batch, which must have a version for each element.
void merge_part_response(const BatchPart& part, const proto::WriteResponse& part_response,
                         proto::WriteResponse& response);

}  // namespace driftless
