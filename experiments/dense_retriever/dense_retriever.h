// The retriever of model formats 1 and 2. Segments keep their codes, and layouts can be dropped at any time.
#pragma once

#include "index/retriever.h"
#include "index/shard_index_options.h"

namespace driftless {

// Both arguments must outlive the result.
std::unique_ptr<Retriever> create_dense_retriever(RowStore& rows, const ShardIndexOptions& options);

}  // namespace driftless
