// The attributes of the values that equal an operand or lie between bounds, under the type of their field.
#pragma once

#include <boost/json/fwd.hpp>
#include <span>

#include "common/result.h"
#include "schema/attribute.h"
#include "schema/field_type.h"

namespace driftless {

// The lists are unsorted, and may hold empty intervals.
struct Comparison {
  std::vector<AttributeInterval> accepted;
  std::vector<AttributeInterval> undecided;  // Values for which the answer would be a guess.
  // Values that another reading of a bound would decide differently. They are undecided too, except in
  // a wall, but may be in `accepted`.
  std::vector<AttributeInterval> ambiguous;
};

// Adds the values that equal operand, which is a string, number or boolean. Fails if operand does not fit the
// type, except with kFolded, under which it still has spellings.
[[nodiscard]] Status add_equal_values(Comparison& comparison, std::string_view field, const FieldType& type,
                                      const boost::json::value& operand, TextMatch match);

struct Bound {
  std::string_view name;  // gt, gte, lt or lte.
  const boost::json::value* operand;

  bool is_lower() const { return name.starts_with('g'); }
  bool is_inclusive() const { return name.ends_with('e'); }
};

// Fails if the type has no order, or a bound does not fit it.
[[nodiscard]] Result<Comparison> compare_with_bounds(std::string_view field, const FieldType& type,
                                                     std::span<const Bound> bounds);

}  // namespace driftless
