// One shard's part of a count with group_by or distinct.
#pragma once

#include "index/selection.h"
#include "proto/selection.pb.h"
#include "storage/shard_store.h"

namespace driftless {

// Sets the response's groups and distinct values from those of the rows that are not deleted. May block on
// the disk.
[[nodiscard]] Status count_values(const IndexSnapshot& snapshot, const ShardStore& store,
                                  const SegmentRows& rows, const proto::SelectRequest& request,
                                  TimePoint deadline, proto::SelectResponse& response);

}  // namespace driftless
