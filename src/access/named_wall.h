// A wall that hides the passages of one filter from some principals, in compiled form.
#pragma once

#include <memory>

#include "access/viewer.h"
#include "access/wall.h"
#include "proto/access.pb.h"

namespace driftless {

// Immutable.
class NamedWall {
 public:
  // A filter that does not parse hides every passage. A deleted record hides none.
  explicit NamedWall(proto::WallRecord record);

  const proto::WallRecord& get_record() const { return record_; }
  // Accepts the passages that the wall covers.
  const Filter& get_filter() const { return filter_; }
  const std::vector<WallField>& get_fields() const { return fields_; }
  bool excludes_viewer(const Viewer& viewer) const;

 private:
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
