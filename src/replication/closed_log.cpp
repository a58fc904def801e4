#include "replication/closed_log.h"

#include <algorithm>

#include "proto/control.pb.h"
#include "replication/replica_log.h"

namespace driftless {

std::optional<ClosedLog> summarize_closed_log(const StoredReplicaState& state) {
  if (state.predecessor.is_copy()) {
    return std::nullopt;
  }
  const ReplicaLog log(state, {});
  return ClosedLog{.end = log.get_last_point(),
                   .published = log.get_point(std::max(state.applied_position, state.published_position))};
}

proto::ClosedLog encode_closed_log(const ClosedLog& log) {
  proto::ClosedLog message;
  *message.mutable_end() = encode_log_point(log.end);
  *message.mutable_published() = encode_log_point(log.published);
  return message;
}

ClosedLog decode_closed_log(const proto::ClosedLog& message) {
  return {.end = decode_log_point(message.end()), .published = decode_log_point(message.published())};
}

}  // namespace driftless
