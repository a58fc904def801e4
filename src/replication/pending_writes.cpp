#include "replication/pending_writes.h"

#include <utility>

namespace driftless {

void PendingWrites::add_write(LogPoint point, WriteCallback on_finished) {
  writes_[point].on_finished = std::move(on_finished);
}

void PendingWrites::record_outcome(LogPoint point, WriteOutcome outcome) {
  if (const auto write = writes_.find(point); write != writes_.end()) {
    write->second.outcome = std::move(outcome);
  }
}

void PendingWrites::finish_writes(const ReplicaActions& actions) {
  if (actions.has_lost_primary_role) {
    fail_writes("lost the primary role");
  }
  while (!writes_.empty() && writes_.begin()->first.position <= actions.acknowledged_position) {
    Write write = std::move(writes_.extract(writes_.begin()).mapped());
    // A primary never truncates its log, so the entry that was applied at the position is this write.
    DRIFTLESS_CHECK(write.outcome.has_value());
    write.on_finished(std::move(*write.outcome));
  }
}

void PendingWrites::fail_writes(std::string_view reason) {
  for (auto& [point, write] : std::exchange(writes_, {})) {
    write.on_finished(make_error(ErrorCode::kUnavailable,
                                 "the replica {} before log entry {} was acknowledged", reason,
                                 point.position));
  }
}

}  // namespace driftless
