// The writes that one Replica has logged as the primary, and not yet acknowledged.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "proto/write.pb.h"
#include "replication/replica.h"

namespace driftless {

// As in a proto::WriteResponse.
struct AppliedWrite {
  std::vector<Version> versions;
  std::vector<proto::MetadataRefusal> refusals;
};
using WriteOutcome = Result<AppliedWrite>;
using WriteCallback = Callback<void(WriteOutcome)>;

// Has no I/O or clock. Not thread-safe.
class PendingWrites {
 public:
  // Logs payload, unless that fails at once. on_finished runs once. A success needs check_write_majority()
  // for replica_count, which is 1 for an entry that the cluster needs to recover.
  void propose_write(Replica& replica, std::string payload, size_t replica_count, WriteCallback on_finished);
  // Call it for every applied entry, before Replica::on_entries_visible().
  void record_outcome(LogPoint point, WriteOutcome outcome);
  // Pass it every result of replica.take_actions(), before any other call of replica.
  void finish_writes(const Replica& replica, const ReplicaActions& actions);
  // The writes may still be applied.
  void fail_writes(std::string_view reason);

 private:
  struct Write {
    WriteCallback on_finished;
    size_t replica_count = 0;
    std::optional<WriteOutcome> outcome;
  };

  std::map<LogPoint, Write> writes_;
};

}  // namespace driftless
