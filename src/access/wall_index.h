// One state of all named walls, indexed so that a passage finds the few walls that cover it. It does not
// depend on the passages or on the number of callers.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "access/named_wall.h"
#include "access/persistent_map.h"

namespace driftless {

// A wall is indexed under the intervals of one positive condition, its anchor, each by the prefix that all
// attributes in the interval share. To change a published index, change a copy, which shares nearly all
// memory.
class WallIndex {
 public:
  // The anchors on one field, or on all spellings of one.
  struct AnchorField {
    AttributeInterval fields;
    uint64_t seed = 0;
    size_t wall_count = 0;
    // By an attribute's first byte modulo the size: a bit for each length of a prefix that may be indexed.
    std::array<uint64_t, 32> prefix_lengths{};
  };
  using WallPredicate = absl::FunctionRef<bool(const NamedWall&)>;

  // Replaces the record with the same name.
  void store_wall(NamedWallPointer wall);

  // Equal for indexes with the same records. Zero without any.
  uint64_t get_digest() const { return digest_; }
  // Both include deleted walls. The second omits those that are in `skipped` too.
  const NamedWall* find_record(const std::string& name) const;
  void visit_records(absl::FunctionRef<void(const NamedWall&)> visit,
                     const WallIndex* skipped = nullptr) const;
  // Returns zero without a record.
  uint64_t get_revision(const std::string& name) const {
    const NamedWall* wall = find_record(name);
    return wall == nullptr ? 0 : wall->get_record().revision();
  }
  // By name.
  std::vector<const proto::WallRecord*> list_active_records() const;
  // With the number of conditions on each.
  const std::map<WallField, size_t>& get_fields() const { return field_counts_; }

  bool has_active_wall() const { return active_count_ != 0; }

  // False only if every wall admits viewer. It is true if different principals satisfy the allow_only walls.
  bool may_exclude_viewer(const Viewer& viewer) const;
  // Returns the walls without a positive condition that exclude viewer.
  std::vector<const NamedWall*> list_unanchored_walls(const Viewer& viewer) const;

  std::span<const AnchorField> get_anchor_fields() const { return anchor_fields_; }
  // Whether predicate holds for a wall whose anchor accepts attribute, which is in field. With a
  // compute_principal_mask(), it may skip the walls that admit those principals.
  bool has_anchored_wall(const AnchorField& field, std::string_view attribute, WallPredicate predicate,
                         std::optional<uint64_t> principal_mask = std::nullopt) const;
  // Whether predicate holds for a wall that has an anchor, and covers the passage.
  bool has_anchored_wall(std::span<const FieldAttributes> passage, WallPredicate predicate) const;
  // Whether predicate holds for any wall without an anchor.
  bool has_unanchored_wall(WallPredicate predicate) const;

 private:
  struct IndexedWall {
    NamedWallPointer wall;
    const Condition* anchor = nullptr;
  };
  struct Anchor {
    const NamedWall* wall = nullptr;
    const Condition* condition = nullptr;
    // Those of the wall, which a lookup then need not read.
    uint64_t principal_mask = 0;
    bool is_allow_only = false;

    bool operator==(const Anchor&) const = default;
  };
  struct PrincipalWalls {
    size_t deny_count = 0;
    size_t allow_count = 0;
    std::vector<const NamedWall*> unanchored_denials;
  };

  // principal is an element of Viewer::principals. Returns null if no wall lists it.
  const PrincipalWalls* find_principal_walls(const std::string& principal) const;
  const Condition* choose_anchor(const Filter& filter) const;
  // change is 1 to add the wall, and -1 to remove it.
  void update_entries(const IndexedWall& indexed, int change);
  void update_anchor(const Anchor& anchor, int change);

  uint64_t digest_ = 0;
  size_t active_count_ = 0;
  size_t allow_only_count_ = 0;
  PersistentMap<std::string, IndexedWall> walls_;
  PersistentMap<uint64_t, absl::InlinedVector<Anchor, 1>> anchors_;  // By the hash of a field and a prefix.
  PersistentMap<std::string, PrincipalWalls> principals_;
  std::vector<AnchorField> anchor_fields_;
  std::vector<const NamedWall*> unanchored_walls_;
  std::vector<const NamedWall*> unanchored_allow_only_walls_;
  std::map<WallField, size_t> field_counts_;
};

using WallIndexPointer = std::shared_ptr<const WallIndex>;

uint64_t compute_wall_digest(const proto::WallRecord& record);

}  // namespace driftless
