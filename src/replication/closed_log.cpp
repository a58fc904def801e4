#include "replication/closed_log.h"

#include <algorithm>

#include "proto/control.pb.h"
#include "replication/replica_log.h"

namespace driftless {

LogPoint compute_published_point(const StoredReplicaState& state) {
  return ReplicaLog(state, {}).get_point(std::max(state.applied_position, state.published_position));
}

std::optional<ClosedLog> summarize_closed_log(const StoredReplicaState& state) {
  if (state.predecessor.is_copy() && state.predecessor.state() != proto::Predecessor::STATE_SHUT_DOWN) {
    return std::nullopt;
  }
  return ClosedLog{.end = ReplicaLog(state, {}).get_last_point(),
                   .published = compute_published_point(state)};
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
