// Value types of the replicated log.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "proto/replication.pb.h"
#include "replication/log_position.h"

namespace driftless {

// Identifies one Replica object. Random and nonzero.
using Incarnation = uint64_t;

// Identifies a log entry, and with it all earlier ones. {0, 0} is the point before the first entry.
struct LogPoint {
  Epoch epoch{};
  LogPosition position{};

  auto operator<=>(const LogPoint&) const = default;
};

inline LogPoint decode_log_point(const proto::LogPoint& point) {
  return {Epoch{point.epoch()}, LogPosition{point.position()}};
}

inline proto::LogPoint encode_log_point(LogPoint point) {
  proto::LogPoint message;
  message.set_epoch(to_underlying(point.epoch));
  message.set_position(to_underlying(point.position));
  return message;
}

// Entries are immutable, so any thread may read them.
using LogEntryPointer = std::shared_ptr<const proto::LogEntry>;

// Consecutive entries.
struct LogSlice {
  LogPosition first_position{};
  std::vector<LogEntryPointer> entries;

  LogPosition get_last_position() const { return first_position + entries.size() - 1; }
};

struct LogEntrySummary {
  Epoch epoch{};
  size_t payload_size_bytes = 0;
};

// What a replica finds on its disk. The default value is an empty disk.
struct StoredReplicaState {
  // The last entry that was trimmed, or that a snapshot covers.
  LogPoint trimmed;
  // The entries from trimmed.position + 1 to the end of the log.
  std::vector<LogEntrySummary> entries;
  // At least trimmed.position, and at most the end of the log.
  LogPosition applied_position{};
  // At most the end of the log. A power loss can set applied_position back, so only this one tells an
  // acknowledged entry from one that never committed.
  LogPosition published_position{};
  proto::Predecessor predecessor;
  proto::Predecessor inherited_predecessor;  // The one that predecessor has reported.
};

// The peers that a fence asks first. Any majority confirms it.
enum class FenceWidth : uint8_t {
  kAllPeers,
  kFewestPeers,  // Just enough for a majority: those that were the first to confirm an earlier fence.
};

}  // namespace driftless
