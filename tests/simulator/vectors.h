// The vector side of a simulated replica. The production RepairTracker decides its state and its repair
// steps. The embedder, the digests and the index are models: a vector is right unless the embedder has
// drifted.
#pragma once

#include <optional>
#include <vector>

#include "replica/vectors/repair_tracker.h"
#include "simulator/disk.h"

namespace driftless::simulator {

class Vectors {
 public:
  // A claim on pending versions, and the view of the store that its worker read afterwards.
  struct RestoreTask {
    VersionRange range;
    std::vector<Version> versions;
    LiveVersions live_versions{};
    LogPosition position{};
  };

  // The index starts empty, as after a restart or a snapshot.
  explicit Vectors(const AppliedState& state);

  // Follows the store, which has already applied the entries.
  void apply_changes(const LiveVersions& live_versions, LogPosition position, TimePoint now);
  // Tells the tracker nothing, unless a stored vector is rewritten and fails its check.
  void inject_drift(bool are_vectors_rewritten, TimePoint now);

  // Reinstalls the embedder if that is due, and claims work if there is any.
  std::optional<RestoreTask> claim_task(TimePoint now);
  void finish_task(const RestoreTask& task, TimePoint now);

  // The log is indexed up to here.
  LogPosition get_position() const { return tracker_.get_applied_position(); }
  // Returns up to where a scan sees the log, if it asks for visible_position.
  LogPosition get_snapshot_position(LogPosition visible_position) const;
  bool is_verified() const;
  // Requires a verified index to hold exactly the passages that were live at its position.
  void check_index(const std::string& node) const;

 private:
  void store_vector(uint64_t key, Version version, TimePoint now);

  RepairTracker tracker_;
  LogPosition first_retained_position_;  // An index that is not verified retains no earlier state.
  bool is_embedder_drifted_ = false;
  // As of the tracker's applied position.
  LiveVersions live_versions_;
  LiveVersions index_{};
};

}  // namespace driftless::simulator
