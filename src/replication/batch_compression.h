// The gateway compresses a large write once, for the network to the primary and its secondaries, and for
// their logs.
#pragma once

#include "common/result.h"
#include "proto/write.pb.h"

namespace driftless {

// Moves the texts and metadata into batch.compressed. A small batch stays as it is.
void compress_batch(proto::WriteBatch& batch);
// Undoes compress_batch.
[[nodiscard]] Status expand_batch(proto::WriteBatch& batch);

// Every limit in bytes counts these sizes, because applying a write takes memory and time in proportion to
// them.
size_t compute_expanded_size(const proto::WriteBatch& batch);
// What the document's passages take for their copies of its ID and metadata.
size_t compute_repeated_size(const proto::DocumentMutation& document);
size_t get_expanded_payload_size(std::string_view payload);

// Returns the payload of the batch's log entry.
std::string encode_write_payload(proto::WriteBatch batch);

}  // namespace driftless
