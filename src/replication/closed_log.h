// The log of a replica whose store is damaged. It cannot run, but bounds the writes that were acknowledged.
#pragma once

#include <optional>

#include "replication/types.h"

namespace driftless {

namespace proto {
class ClosedLog;
}

struct ClosedLog {
  LogPoint end;
  // A write is acknowledged only after every in-sync member has synced a published position that covers it.
  LogPoint published;

  bool operator==(const ClosedLog&) const = default;
};

LogPoint compute_published_point(const StoredReplicaState& state);

// Returns nothing for a copy of a running or crashed owner, which may have acknowledged later writes.
std::optional<ClosedLog> summarize_closed_log(const StoredReplicaState& state);

proto::ClosedLog encode_closed_log(const ClosedLog& log);
ClosedLog decode_closed_log(const proto::ClosedLog& message);

}  // namespace driftless
