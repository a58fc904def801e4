// Which walls an update by filter would lift from a match that is behind them.
#pragma once

#include <set>

#include "access/named_wall.h"

namespace driftless {

// Where a wall also tests other spellings of a changed field, the answers assume that those hide nothing.
class WallUpdate {
 public:
  // As for Visibility::admits_update.
  WallUpdate(std::string_view assignments, std::set<std::string> changed_fields);

  bool lifts_wall(const NamedWall& wall) const;
  // It compiles the condition only if the update changes its field.
  bool lifts_wall(const WallCondition& condition) const;

 private:
  bool changes_fields(const AttributeInterval& fields) const;
  // Whether the update may make condition's result equal to result.
  bool may_yield_result(const Condition& condition, bool result) const;

  const std::vector<FieldAttributes> assigned_attributes_;
  const std::set<std::string> changed_fields_;
  // A wall on `document` also covers the attachments of an e-mail, by another field.
  const bool changes_attachment_;
};

}  // namespace driftless
