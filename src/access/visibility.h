// Decides which passages a caller may see. Every route and every role asks this class.
#pragma once

#include <absl/container/inlined_vector.h>

#include <set>

#include "access/wall_index.h"
#include "query/restriction.h"

namespace driftless {

// A passage is visible unless a wall that covers it excludes the viewer. A key's `deny` is a wall that covers
// the denied values, and its `allow` one that covers whatever does not match. Both exclude only that key.
//
// Immutable, and created for each request. It compiles the viewer's KeyWall if that is new.
class Visibility final : public Restriction, public std::enable_shared_from_this<Visibility> {
 public:
  Visibility(std::shared_ptr<const Viewer> viewer, WallIndexPointer walls);

  const Viewer& get_viewer() const { return *viewer_; }
  const WallIndex& get_walls() const { return *walls_; }

  // False for a deleted wall.
  bool is_excluded_by(const NamedWall& wall) const {
    return (wall.get_principal_mask() & principal_mask_) == 0 ? wall.is_allow_only() && !viewer_->is_admin
                                                              : wall.excludes_viewer(*viewer_);
  }

  // metadata has the form of Passage::metadata.
  bool admits_metadata(std::string_view passage_id, std::string_view metadata) const;
  // Whether a visible passage stays so if the fields, which are from encode_field(), get the values in
  // assignments, or none. It ignores the walls that also depend on other fields.
  bool admits_update(std::string_view assignments, const std::set<std::string>& changed_fields) const;
  // Makes filter reject the hidden passages. Requires that a shared_ptr owns this object.
  void restrict_filter(Filter& filter) const;

  bool admits_passage(std::span<const FieldAttributes> fields) const override;
  bool depends_on_every_passage() const override { return !unanchored_walls_.empty(); }
  std::span<const AttributeInterval* const> get_fields() const override { return fields_; }
  Effect find_effect(size_t field_index, std::string_view attribute) const override;

 private:
  const std::shared_ptr<const Viewer> viewer_;
  const WallIndexPointer walls_;
  const uint64_t principal_mask_;
  bool hides_everything_ = false;
  // Conditions that the filter index can use. A visible passage satisfies each.
  std::vector<const Condition*> requirements_;
  std::vector<const Condition*> inverted_requirements_;  // It satisfies none of these.
  std::vector<const Condition*> long_denials_;           // Negated requirements with many values.
  std::vector<const NamedWall*> unanchored_walls_;       // Those with more than one condition.
  // Those of long_denials_, and then the index's anchor fields if a named wall may exclude the viewer.
  absl::InlinedVector<const AttributeInterval*, 4> fields_;
};

// Whether some wall may hide a passage from viewer. It compiles nothing.
bool is_viewer_restricted(const Viewer& viewer, const WallIndex& walls);
// Whether a wall of current may hide something from viewer that the wall of that name in previous does not.
bool has_stricter_wall(const Viewer& viewer, const WallIndex& previous, const WallIndex& current);

}  // namespace driftless
