// Answers the reads of document.proto, each from one state of the shard. Private to this module.
#pragma once

#include "proto/document.pb.h"
#include "storage/shard/store_rows.h"

namespace driftless {

// applied_position is not later than the shard's.
[[nodiscard]] Result<proto::DocumentStateResponse> read_document_states(
    const Tables& tables, ShardId shard, const proto::DocumentStateRequest& request,
    LogPosition applied_position);

// Takes the texts from store, which keeps those of superseded versions for some time.
[[nodiscard]] Result<proto::DocumentPageResponse> read_document_page(
    const Tables& tables, const ShardStore& store, const proto::DocumentPageRequest& request,
    const Filter& access_filter);

[[nodiscard]] Result<proto::PassageMetadataResponse> read_passage_metadata(
    const Tables& tables, ShardId shard, const proto::PassageMetadataRequest& request);

}  // namespace driftless
