#include "access/wall_update.h"

#include <algorithm>

#include "common/passages/document_id.h"
#include "schema/document_source.h"

namespace driftless {

WallUpdate::WallUpdate(std::string_view assignments, std::set<std::string> changed_fields)
    : assigned_attributes_(extract_attributes(assignments)),
      changed_fields_(std::move(changed_fields)),
      changes_attachment_(changed_fields_.contains(encode_field(kAttachmentField))) {}

bool WallUpdate::changes_fields(const AttributeInterval& fields) const {
  const auto first = changed_fields_.lower_bound(fields.begin);
  return first != changed_fields_.end() && fields.contains(*first);
}

bool WallUpdate::may_yield_result(const Condition& condition, bool result) const {
  return (changes_fields(condition.fields) && condition.matches(assigned_attributes_) == result) ||
         (changes_attachment_ && condition.fields.contains(encode_field(kDocumentField)));
}

bool WallUpdate::lifts_wall(const NamedWall& wall) const {
  return !wall.get_record().is_deleted() &&
         std::ranges::any_of(wall.get_filter().conditions,
                             [&](const Condition& condition) { return may_yield_result(condition, false); });
}

bool WallUpdate::lifts_wall(const WallCondition& condition) const {
  if (!changes_attachment_ &&
      !changes_fields(find_equal_fields(condition.get_field().name, TextMatch::kFolded))) {
    return false;
  }
  // A key with an invalid condition is disabled.
  const Result<Filter>& filter = condition.get_filter();
  return filter && std::ranges::any_of(filter->conditions,
                                       [&](const Condition& part) { return may_yield_result(part, true); });
}

}  // namespace driftless
