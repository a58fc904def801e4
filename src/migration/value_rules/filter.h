// Filters as release 0.2.0 evaluated them, in log entries and in the walls of keys of any earlier version.
#pragma once

#include <boost/json/fwd.hpp>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "migration/value_rules/attribute.h"

namespace driftless::legacy {

// Like none_of, but with TextMatch::kFolded for the field and the values. A key's `deny` uses it.
inline constexpr std::string_view kDenyOperator = "none_of_folded";
// The same for any_of.
inline constexpr std::string_view kAnySpellingOperator = "any_of_folded";

// If true beside a range, the range has no undecided values: they do not match.
inline constexpr std::string_view kSkipOperator = "skip_unreadable";

bool is_bound_operator(std::string_view name);

// A passage satisfies a condition when "some field in `fields` has an attribute in `intervals`" differs from
// `negated`.
struct Condition {
  AttributeInterval fields;                  // One field, or all its spellings for a folded operator.
  std::vector<AttributeInterval> intervals;  // Sorted and disjoint.
  bool negated = false;
  // Of a range: the values that may be dates, but cannot be compared with its bounds. A search or a selection
  // that depends on one fails. Sorted and disjoint.
  std::vector<AttributeInterval> undecided_intervals;
  // Only if negated, and if `intervals` are the undecided matches of a range: the attributes that the range
  // accepts. A list also satisfies the condition if an element without an undecided match has one of them.
  // Sorted and disjoint.
  std::vector<AttributeInterval> exempting_intervals;

  bool matches(std::span<const FieldAttributes> passage_fields) const;
  bool matches_attribute(std::string_view attribute) const;
  bool operator==(const Condition&) const = default;
};

// A conjunction. Without conditions, it accepts every passage.
struct Filter {
  std::vector<Condition> conditions;

  bool matches(std::span<const FieldAttributes> fields) const;
  bool operator==(const Filter&) const = default;
};

// Marks each condition of a valid filter as part of the wall of a key that was created under `rules`. A wall
// compares values as equality.h describes. It hides what a range cannot decide, because an error would name a
// hidden passage.
boost::json::value mark_wall_conditions(boost::json::value filter, ValueRules rules);

// text is empty, or a conjunction of filters that the release accepted.
[[nodiscard]] Result<Filter> parse_filter_text(std::string_view text);

}  // namespace driftless::legacy
