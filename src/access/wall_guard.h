// Keeps the writes of one request from taking passages out of walls. Has no I/O.
#pragma once

#include <memory>
#include <set>

#include "access/wall_fields.h"
#include "common/concurrency/mutex.h"

namespace driftless {

class WallSet;

// Metadata has the form of Passage::metadata. Thread-safe. A check may compile walls, so call it on a worker.
class WallGuard {
 public:
  // walls is null if the gateway may have missed a wall. The guard then accepts only what is safe under any.
  WallGuard(std::shared_ptr<const WallSet> walls, WallRemoval removal)
      : walls_(std::move(walls)), removal_(removal) {}

  bool are_walls_unknown() const { return !walls_ && removal_ != WallRemoval::kAllow; }
  WallRemoval get_removal() const { return removal_; }
  const WallFields& get_wall_fields() const;

  // Fails with kConflict unless the metadata of a file's line names every field that some wall uses.
  [[nodiscard]] Status check_file_fields(std::string_view line_metadata) const;

  // Fails with kConflict if replacing stored_metadata by new_metadata lifts a wall that must stay. The write
  // has to be conditional on stored_metadata.
  [[nodiscard]] Status check_replacement(std::string_view stored_metadata, std::string_view new_metadata);

  // Fails with kConflict if a wall of current_walls that the guard lacks uses a new field, or is lifted by a
  // replacement that the guard has accepted. Other changes of walls do not disturb a request.
  [[nodiscard]] Status check_current_walls(const WallSet& current_walls) const;

 private:
  const std::shared_ptr<const WallSet> walls_;
  const WallRemoval removal_;
  mutable Mutex mutex_;
  std::set<WallFieldChange> accepted_changes_ GUARDED_BY(mutex_);
};

// The refusal of a replacement. field is empty if it is unknown.
Error make_wall_removal_error(std::string_view field = {});

}  // namespace driftless
