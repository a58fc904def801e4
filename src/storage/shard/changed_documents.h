// A row of the lock shard's bounded list of the documents that were deleted, or changed by filter. A request
// asks it for the changes of all others, so its own must not count even after their eviction.
#pragma once

#include <string_view>

#include "proto/write.pb.h"
#include "replication/log_position.h"

namespace driftless {

// position is at least that of every earlier call. request_hash is zero for a request that never asks.
void add_document_change(proto::ChangedDocuments& row, std::string_view id_digest, LogPosition position,
                         uint64_t request_hash);

// False proves that every change of the document after start_position has ignored_request_hash.
bool is_possibly_changed(const proto::ChangedDocuments& row, std::string_view id_digest,
                         LogPosition start_position, uint64_t ignored_request_hash);

}  // namespace driftless
