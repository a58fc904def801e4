// A wall that hides the passages of one filter from some principals, in compiled form.
#pragma once

#include <memory>
#include <mutex>

#include "access/viewer.h"
#include "access/wall.h"
#include "common/hash.h"
#include "proto/access.pb.h"

namespace driftless {

// Has one bit for each principal, so lists whose masks are disjoint have none in common.
template <typename Principals>
uint64_t compute_principal_mask(const Principals& principals) {
  uint64_t mask = 0;
  for (const std::string_view principal : principals) {
    mask |= uint64_t{1} << (hash_bytes(remove_alias_mark(principal)) % 64);
  }
  return mask;
}

// Immutable.
class NamedWall {
 public:
  // A filter that does not parse hides every passage. A deleted record hides none. Only the log entries of
  // cluster version 1 omit widen_wall_conditions().
  explicit NamedWall(proto::WallRecord record, bool is_widened = true);

  const proto::WallRecord& get_record() const { return record_; }
  // Accepts the passages that the wall covers.
  const Filter& get_filter() const { return filter_; }
  const std::vector<WallField>& get_fields() const { return fields_; }
  bool excludes_viewer(const Viewer& viewer) const;
  bool is_allow_only() const { return is_allow_only_; }
  bool denies_group() const { return denies_group_; }
  uint64_t get_principal_mask() const { return principal_mask_; }

  // The text of bind_wall_filter(), divided around the elements of its first list of values. Walls with the
  // same prefix and suffix together cover what one with all their values does. Without such a list, values
  // and suffix are empty.
  struct FilterParts {
    std::string prefix;
    std::string values;
    std::string suffix;
  };
  const FilterParts& get_filter_parts() const;

 private:
  // These three repeat the record, so that most walls need not read it.
  const bool is_allow_only_;
  const bool denies_group_;
  const uint64_t principal_mask_;
  mutable std::once_flag parts_flag_;
  mutable std::unique_ptr<const FilterParts> parts_;
  proto::WallRecord record_;
  Filter filter_;
  std::vector<WallField> fields_;
};

using NamedWallPointer = std::shared_ptr<const NamedWall>;

// Returns the filter of a record that is not deleted, with the types of its fields.
[[nodiscard]] Result<boost::json::value> bind_wall_filter(const proto::WallRecord& record);

// Whether the records differ only in their names and revisions.
bool have_same_definition(const proto::WallRecord& first, const proto::WallRecord& second);

}  // namespace driftless
