// Finds the passages of documents by their IDs. Private to this module.
#pragma once

#include "proto/write.pb.h"
#include "storage/tables/tables.h"

namespace driftless {

// See ShardStore::find_document_passages.
[[nodiscard]] Result<proto::DocumentResponse> read_document_passages(const Tables& tables, ShardId shard,
                                                                     const proto::DocumentRequest& request,
                                                                     size_t max_bytes);

}  // namespace driftless
