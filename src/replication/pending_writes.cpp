#include "replication/pending_writes.h"

#include <utility>

#include "replication/configuration.h"

namespace driftless {

void PendingWrites::propose_write(Replica& replica, std::string payload, size_t replica_count,
                                  WriteCallback on_finished) {
  if (const Status majority = check_write_majority(replica.get_configuration().members(), replica_count);
      !majority && replica.get_status().is_primary) {
    // This code tells the sender that nothing is logged, and that it may retry.
    on_finished(make_error(ErrorCode::kNotPrimary, "{}", majority.error().message));
  } else if (const Result<LogPoint> point = replica.propose(std::move(payload))) {
    writes_[*point] = {std::move(on_finished), replica_count};
  } else {
    on_finished(tl::unexpected(point.error()));
  }
}

void PendingWrites::record_outcome(LogPoint point, WriteOutcome outcome) {
  if (const auto write = writes_.find(point); write != writes_.end()) {
    write->second.outcome = std::move(outcome);
  }
}

void PendingWrites::finish_writes(const Replica& replica, const ReplicaActions& actions) {
  if (actions.has_lost_primary_role) {
    fail_writes("lost the primary role");
  }
  while (!writes_.empty() && writes_.begin()->first.position <= actions.acknowledged_position) {
    Write write = std::move(writes_.extract(writes_.begin()).mapped());
    // A primary never truncates its log, so the entry that was applied at the position is this write.
    DRIFTLESS_CHECK(write.outcome.has_value());
    // An epoch with fewer members may have committed it.
    const Status majority = check_write_majority(replica.get_configuration().members(), write.replica_count);
    write.on_finished(majority.and_then([&] { return std::move(*write.outcome); }));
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
