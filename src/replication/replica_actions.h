// The I/O that a Replica asks its driver to perform, with the driver's obligations.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/types.h"

namespace driftless {

// Increases with each read fence of one Replica. Zero means none.
using FenceId = uint64_t;

struct OutgoingMessage {
  std::string node;
  proto::ReplicationMessage message;
};

// The positions from first_position to last_position, inclusive.
struct LogRange {
  LogPosition first_position{};
  LogPosition last_position{};
};

// Each storage action has at most one instance in progress, and instances of different actions never touch
// the same entries, so they may run on any threads in any order. If one fails, destroy the Replica, and
// construct a new incarnation from what the disk then holds.
struct ReplicaActions {
  // Send at once: no message waits for a write. Messages may be lost, duplicated or reordered, although
  // reordered appends cost a retransmission. Drop those whose peer is unknown or has a full queue.
  std::vector<OutgoingMessage> messages;

  // In one atomic write, delete all entries from first_position onward and store these. After the fsync,
  // call on_log_written().
  std::optional<LogSlice> log_write;
  // Whether log_write has entries to delete. Otherwise it only appends.
  bool is_log_truncated = false;

  // Read exactly these entries, and pass them to on_log_read().
  std::optional<LogRange> log_read;

  // Apply these committed entries in order, skipping those with an empty payload. Store the position and
  // epoch of the last one atomically with their effects; no fsync is needed. Then call
  // on_entries_applied(), and once the index has the effects, on_entries_indexed().
  std::optional<LogSlice> apply;

  // Store it as StoredReplicaState::published_position. After the fsync, call on_published_position_synced().
  // Only acknowledgements wait for it.
  std::optional<LogPoint> published_position;

  // In one atomic write, delete the entries up to and including this one, and store it as
  // StoredReplicaState::trimmed. It needs no fsync and no callback, but must not survive a crash that
  // the writes of earlier applies do not survive, and must precede the writes of later actions.
  std::optional<LogPoint> log_trim;

  // Discard this replica's log and applied state, and copy the applied state (request records included) of
  // this node's replica at one position. A crash meanwhile must leave an empty replica. After the fsync, call
  // on_snapshot_finished() with that position, or with LogPoint{} if the copy failed and the replica is
  // empty. No other storage action is in progress or starts meanwhile. The source needs no permission from
  // its Replica, since all applied state is committed.
  std::optional<std::string> snapshot_source;

  // These six are for PendingReads. Each fence stands for all earlier ones too, and failure comes first.
  FenceId failed_fence = 0;
  // A majority has ruled out a later epoch. If the log was visible up to min_scanned_position when the
  // fence started, so was every entry that had been stable by then.
  FenceId confirmed_fence = 0;
  LogPosition min_scanned_position{};
  LogPosition visible_position{};
  // Every entry that any replica had applied when the fence started is indexed now.
  FenceId completed_fence = 0;
  // Every valid scan that starts from now on, on any replica, sees the log up to here.
  LogPosition stable_position{};

  // These two are for PendingWrites. On every in-sync member, the log is visible up to this position, and
  // stored as published.
  LogPosition acknowledged_position{};
  bool has_lost_primary_role = false;

  // get_report() or get_status() changed in a way that the controller should learn at once.
  bool has_report_changed = false;
};

}  // namespace driftless
