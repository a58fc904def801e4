// Finds the documents of a shard that share texts or a source with the files of a load.
#pragma once

#include "proto/selection.pb.h"
#include "replica/replica_data.h"

namespace driftless {

// Serves request.copy_search() with one pass over the index. While the index is not verified, it reads the
// stored records instead, because a drift must not stop writes. Fails with kTimeout at the deadline.
[[nodiscard]] Result<proto::SelectResponse> search_copies(const ReplicaData& data,
                                                          const proto::SelectRequest& request,
                                                          TimePoint deadline);

}  // namespace driftless
