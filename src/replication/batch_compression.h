// The gateway compresses a large write once, for the network to the primary and its secondaries, and for
// their logs.
#pragma once

#include "common/result.h"
#include "proto/write.pb.h"

namespace driftless {

// Limits in bytes count compressed sizes. Padding keeps them within this factor of the expanded sizes.
inline constexpr size_t kMaxBatchExpansionFactor = 6;

// Moves the texts and metadata into batch.compressed. A small batch stays as it is.
void compress_batch(proto::WriteBatch& batch);
// Undoes compress_batch.
[[nodiscard]] Status expand_batch(proto::WriteBatch& batch);

}  // namespace driftless
