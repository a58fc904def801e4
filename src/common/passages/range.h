// The attributes that the bounds of one range condition accept, and those for which they have no answer.
#pragma once

#include <map>
#include <vector>

#include "common/passages/attribute.h"
#include "common/result.h"

namespace driftless {

// A bound may be a number, a time, or both, as 2024 and 20240301 are. The range has the types that all of its
// bounds have.
class Range {
 public:
  // name is gt, gte, lt or lte. field is for the error message.
  [[nodiscard]] Status apply_bound(std::string_view field, std::string_view name,
                                   const boost::json::value& operand);

  // Both are unsorted, and may hold empty intervals.
  std::vector<AttributeInterval> list_accepted_attributes() const;
  // The values that may be dates, but that cannot be compared with the bounds.
  std::vector<AttributeInterval> list_undecided_attributes() const;

 private:
  std::map<AttributeType, AttributeInterval> intervals_{
      {AttributeType::kNumber, find_all_attributes(AttributeType::kNumber)},
      {AttributeType::kTime, find_all_attributes(AttributeType::kTime)}};
  bool has_upper_bound_ = false;
  bool has_year_bound_ = false;
  bool has_recent_year_bound_ = false;
};

// Explains why a range cannot decide attribute, which is one of its undecided attributes, and what the user
// can do.
std::string explain_undecided_attribute(std::string_view attribute);

}  // namespace driftless
