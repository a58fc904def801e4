// Filters over metadata attributes.
#pragma once

#include <boost/json/fwd.hpp>
#include <span>
#include <string_view>
#include <vector>

#include "common/passages/attribute.h"
#include "common/passages/date_order.h"
#include "common/result.h"

namespace driftless {

// Parsing a longer filter can take over 3 ms, so threads that serve other requests leave it to a worker.
inline constexpr size_t kMaxInlineFilterBytes = size_t{32} << 10;

// Like none_of, but with TextMatch::kFolded for the field and the values. A key's `deny` uses it.
inline constexpr std::string_view kDenyOperator = "none_of_folded";
// The same for any_of.
inline constexpr std::string_view kAnySpellingOperator = "any_of_folded";

// Like kAnySpellingOperator, but with find_possibly_equal_attributes(). Only parse_filter_text accepts it.
inline constexpr std::string_view kPossibleMatchOperator = "any_of_possible_folded";

// Requires one of list_weak_date_attributes(), whatever its operand. Only parse_filter_text accepts it.
inline constexpr std::string_view kWeakDateOperator = "has_weak_date_resemblance";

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

// Returns the filter that also accepts the undecided attributes of its ranges.
Filter accept_undecided_attributes(Filter filter);

// Fails if fields, the metadata of the passage id, has one of the undecided attributes of range.
[[nodiscard]] Status check_range_is_decided(const Condition& range, std::string_view id,
                                            std::span<const FieldAttributes> fields);

// Marks each condition of a valid filter as part of the wall of a key that was created under `rules`. Only
// parse_filter_text accepts the result. A wall compares values as equality.h describes. It hides what a range
// cannot decide, because an error would name a hidden passage.
boost::json::value mark_wall_conditions(boost::json::value filter, ValueRules rules);

// Parses a client's filter: an object, or an array of objects that all have to hold. Merges the exclusions of
// each field, drops conditions that others imply, and enforces the limits on values and conditions.
[[nodiscard]] Result<Filter> parse_filter(const boost::json::value& value);

// Parses JSON text, which is how filters travel between processes. Empty text accepts all. It enforces no
// limits, because the text is a conjunction of filters that were accepted earlier.
[[nodiscard]] Result<Filter> parse_filter_text(std::string_view text);

// Validates a client's filter as parse_filter does. Returns compact JSON text, or empty text if it accepts
// all.
[[nodiscard]] Result<std::string> serialize_filter(const boost::json::value& value);

// text is a result of serialize_filter. Adds to each equality what a write with these rules stores for its
// operands. The operands stay, since a passage may have been stored with another order.
std::string apply_date_order_to_filter(std::string text, const DateOrderRules& rules);

// Returns the conjunction of two texts that have the form of serialize_filter's.
std::string combine_filters(std::string_view first, std::string_view second);

}  // namespace driftless
