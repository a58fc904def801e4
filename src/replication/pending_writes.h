// The writes that one Replica has logged as the primary, and not yet acknowledged.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/types.h"
#include "proto/write.pb.h"
#include "replication/replica_actions.h"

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
  // point is the result of Replica::propose(). on_finished runs once.
  void add_write(LogPoint point, WriteCallback on_finished);
  // Call it for every applied entry, before Replica::on_entries_visible().
  void record_outcome(LogPoint point, WriteOutcome outcome);
  // Pass it every result of Replica::take_actions().
  void finish_writes(const ReplicaActions& actions);
  // The writes may still be applied.
  void fail_writes(std::string_view reason);

 private:
  struct Write {
    WriteCallback on_finished;
    std::optional<WriteOutcome> outcome;
  };

  std::map<LogPoint, Write> writes_;
};

}  // namespace driftless
