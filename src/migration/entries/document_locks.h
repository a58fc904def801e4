// The locks by which releases before 0.3.0 ordered the writes of a document, whose passages were spread over
// all shards. Shard 0's log held a queue of locks, and each batch carried a fencing token.
//
// The functions have no I/O or clock. Every replica calls them at the entry's log position.
#pragma once

#include "proto/legacy_write.pb.h"
#include "replication/types.h"

namespace driftless::legacy {

// Applies the change that is logged at point. Returns whether its owner now holds the lock.
bool apply_lock_change(proto::legacy::DocumentLockTable& table,
                       const proto::legacy::DocumentLockChange& change, LogPoint point);

// Records the revocations that fencing_token reports. Returns false if it is revoked itself.
bool apply_fencing_token(proto::legacy::DocumentLockTable& table,
                         const proto::legacy::FencingToken& fencing_token);

}  // namespace driftless::legacy
