// Gives the writes of each document one order, although its passages are spread over all shards.
//
// The log of one shard, the lock shard, holds a queue of locks. A gateway holds its lock once no earlier one
// covers any of its documents, and renews it until it is done. Each renewal issues a higher token. A lock
// that is not renewed is revoked, and no other with it. Its gateway may only be paused, so every
// batch carries a fencing token, and a new holder sends one to all shards before it reads or writes: from
// then on they reject the revoked tokens. Time decides only how long a request waits, never what is applied.
//
// If the queue is so long that clients give up before they are served, each would use the lock without
// finishing. A holder whose client has left therefore reverses the order of the waiting locks.
//
// The functions have no I/O or clock. Every replica calls them at the entry's log position.
#pragma once

#include <chrono>
#include <optional>

#include "common/result.h"
#include "common/types.h"
#include "proto/write.pb.h"
#include "replication/types.h"

namespace driftless {

inline constexpr ShardId kLockShard{0};

// A lock is revoked this long after its last renewal, if another one waits for it.
inline constexpr std::chrono::milliseconds kContendedLockTimeout{3000};
// The same without a waiter. It exceeds the time that a batch is retried under one token.
inline constexpr std::chrono::milliseconds kIdleLockTimeout{60'000};

// Applies the change that is logged at point. Returns a token if its owner now holds the lock.
std::optional<proto::FencingToken> apply_lock_change(proto::DocumentLockTable& table,
                                                     const proto::DocumentLockChange& change, LogPoint point);

// Whether the owner of a lock may have copied one of these fields from a stored passage after position.
bool may_have_copied_fields(const proto::DocumentLockTable& table, const proto::ReplacedFields& fields,
                            LogPosition position);

// Records the revocations that fencing_token reports. Fails with kPreconditionFailed if it is revoked itself.
[[nodiscard]] Status apply_fencing_token(proto::DocumentLockTable& table,
                                         const proto::FencingToken& fencing_token);

}  // namespace driftless
