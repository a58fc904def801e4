// Applies the walls to the writes of one request: they change nothing that is hidden from the caller, and
// take no passage out of a wall. Has no I/O.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <mutex>
#include <set>

#include "access/wall_fields.h"
#include "common/concurrency/mutex.h"

namespace driftless {

namespace proto {
class StoredWallValues;
class WallVerdict;
}  // namespace proto

class Visibility;
class WallIndex;
class WallSet;
class WallUpdate;
struct Viewer;

// One state of all walls. Both are null if the gateway may have missed a wall.
struct AllWalls {
  std::shared_ptr<const WallSet> key_walls;
  std::shared_ptr<const WallIndex> named_walls;
};

// Metadata has the form of Passage::metadata. Thread-safe. A check may compile walls, so call it on a worker.
class WallGuard {
 public:
  // Without walls, the guard accepts only what is safe under any, and viewer must be null. No wall hides
  // anything from a null viewer.
  WallGuard(AllWalls walls, WallRemoval removal, std::shared_ptr<const Viewer> viewer = nullptr);

  bool are_walls_unknown() const { return !walls_.key_walls && removal_ != WallRemoval::kAllow; }
  bool is_caller_restricted() const { return is_caller_restricted_; }
  WallRemoval get_removal() const { return removal_; }
  const WallFields& get_wall_fields() const { return wall_fields_; }

  // Whether the caller may change a passage with stored_metadata. The write has to be conditional on it.
  bool may_change_passage(std::string_view passage_id, std::string_view stored_metadata);
  // These two fail with kForbidden if the result would be hidden from the caller. See
  // Visibility::admits_update.
  [[nodiscard]] Status check_new_metadata(std::string_view passage_id, std::string_view metadata);
  [[nodiscard]] Status check_update(std::string_view assignments,
                                    const std::set<std::string>& changed_fields);
  // Returns expand_walls() for a change by filter.
  std::string expand_caller_walls();
  // Returns expand_lifted_walls() for an update by filter, or an empty filter if it may lift walls. Fails
  // with kConflict if the walls are unknown.
  [[nodiscard]] Result<std::string> protect_update(std::string_view assignments,
                                                   const std::set<std::string>& changed_fields);

  // Fails with kConflict unless the metadata of a file's line names every field that some wall uses.
  [[nodiscard]] Status check_file_fields(std::string_view line_metadata) const;

  // Fails with kConflict if replacing stored_metadata by new_metadata lifts a wall that must stay. The write
  // has to be conditional on stored_metadata.
  [[nodiscard]] Status check_replacement(std::string_view passage_id, std::string_view stored_metadata,
                                         std::string_view new_metadata);

  // The same for a passage that has been deleted. record is as in deleted_wall_values.h.
  [[nodiscard]] Status check_creation(std::string_view routing_key, std::string_view record,
                                      std::string_view new_metadata) const;

  // Decides a put or a delete that its shard has left undecided. new_metadata is absent for a delete.
  proto::WallVerdict decide_mutation(std::string_view passage_id, const proto::StoredWallValues& stored,
                                     std::optional<std::string_view> new_metadata);

  // Fails with kConflict if a wall that the guard lacks would have changed one of its answers, or concerns
  // passages that it was not asked about. Other changes of walls do not disturb a request. Set
  // replaces_metadata unless the next batch only deletes, or changes by filter.
  [[nodiscard]] Status check_current_walls(const AllWalls& current, bool replaces_metadata);

 private:
  const Visibility& get_visibility();
  // Returns one ID for all passages that the walls can tell apart only by their metadata.
  std::string reduce_passage_id(std::string_view passage_id) const;
  Status check_change(WallFieldChange change);
  bool is_caller_affected(const WallIndex& current) const EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool is_replacement_affected(const AllWalls& current) const EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const AllWalls walls_;
  const WallRemoval removal_;
  const std::shared_ptr<const Viewer> viewer_;
  const bool is_caller_restricted_;
  const WallFields wall_fields_;
  std::once_flag visibility_flag_;
  std::shared_ptr<const Visibility> visibility_;

  mutable Mutex mutex_;
  std::set<WallFieldChange> accepted_changes_ GUARDED_BY(mutex_);
  // From reduce_passage_id() and select_wall_values().
  absl::flat_hash_set<std::pair<std::string, std::string>> visible_values_ GUARDED_BY(mutex_);
  std::shared_ptr<const WallUpdate> update_ GUARDED_BY(mutex_);  // From protect_update().
  std::string lifted_walls_ GUARDED_BY(mutex_);                  // Its result.
  bool has_expanded_walls_ GUARDED_BY(mutex_) = false;
  // These have been found not to affect the caller, since the last change of the two members above.
  std::shared_ptr<const WallIndex> harmless_walls_ GUARDED_BY(mutex_);
};

// The refusal of a replacement. field is empty if it is unknown.
Error make_wall_removal_error(std::string_view field = {});

}  // namespace driftless
