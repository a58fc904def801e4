// Filters over metadata attributes: their one parser, and their evaluation on one passage.
//
// The text of a filter names the type of each declared field that it uses (see filter_binding.h). Its meaning
// therefore depends on nothing else, and is the same on every shard, in a log entry and in a stored wall.
#pragma once

#include <boost/json/fwd.hpp>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "schema/attribute.h"

namespace driftless {

class Restriction;
class RestrictionSource;

// Parsing a longer filter can take over 3 ms, so threads that serve other requests leave it to a worker.
inline constexpr size_t kMaxInlineFilterBytes = size_t{32} << 10;

// Like none_of, but with TextMatch::kFolded for the field and the values. A key's `deny` uses it.
inline constexpr std::string_view kDenyOperator = "none_of_folded";
// The same for any_of.
inline constexpr std::string_view kAnySpellingOperator = "any_of_folded";
// Like exists, for all spellings of the field's name. Only parse_filter_text accepts it.
inline constexpr std::string_view kFoldedExistenceOperator = "exists_folded";

// The options of a condition. With the first, a passage does not match if its value is undecided, except as
// in number_strings.h.
inline constexpr std::string_view kSkipOperator = "skip_unreadable";
inline constexpr std::string_view kTypeOption = "type";
inline constexpr std::string_view kFormatOption = "format";

bool is_bound_operator(std::string_view name);

// A passage satisfies a condition when "some field in `fields` has an attribute in `intervals`" differs from
// `negated`.
struct Condition {
  AttributeInterval fields;                  // One field, or all its spellings for a folded operator.
  std::vector<AttributeInterval> intervals;  // Sorted and disjoint.
  bool negated = false;
  // The values that may or may not belong to `intervals`. A search or a selection fails if a passage has one
  // of them and none in list_decided_intervals(), unless another condition rules it out. Sorted and disjoint.
  // They overlap `intervals` only where a bound has two readings.
  std::vector<AttributeInterval> undecided_intervals;
  bool is_declared = false;  // Then only partial dates are undecided.
  // If set, it alone decides. The other members then describe a condition that every passage satisfies.
  std::shared_ptr<const Restriction> restriction;

  bool matches(std::span<const FieldAttributes> passage_fields) const;
  std::vector<AttributeInterval> list_decided_intervals() const;
  bool matches_attribute(std::string_view attribute) const;
  bool operator==(const Condition&) const = default;
};

// A conjunction. Without conditions, it accepts every passage.
struct Filter {
  std::vector<Condition> conditions;

  bool matches(std::span<const FieldAttributes> fields) const;
  bool operator==(const Filter&) const = default;
};

// Returns the filter of the passages for which `condition`, one of those of filter, is undecided, and that no
// other condition rules out.
Filter select_undecided_passages(Filter filter, const Condition& condition);

// Marks each condition of a valid filter as part of a wall. Only parse_filter_text accepts the result. A wall
// hides what it cannot decide, because an error would name a hidden passage.
boost::json::value mark_wall_conditions(boost::json::value filter);
// The same for a filter that selects the hidden passages, and therefore accepts what it cannot decide.
boost::json::value mark_hiding_conditions(boost::json::value filter);
// Makes the result of either hide more. Where a match hides a passage, a condition on `document` also tests
// the passage's ID, and an any_of on another field becomes any_of_folded. A text that another process parses
// may have this form only in cluster version 2.
boost::json::value widen_wall_conditions(boost::json::value filter);

// Parses a filter: an object, or an array of objects that all have to hold. Merges the exclusions of each
// field, drops conditions that others imply, and enforces the limits on values and conditions.
[[nodiscard]] Result<Filter> parse_filter(const boost::json::value& value);

// Whether kSkipOperator leaves out a value that matches under only one reading of a bound, and compares the
// strings that spell numbers. In a log entry of cluster version 1 only the former matches, and a request
// fails on both.
enum class AmbiguousMatches : uint8_t { kSkippable, kKept };

// Parses JSON text, which is how filters travel between processes. Empty text accepts all. It enforces no
// limits, because the text is a conjunction of filters that were accepted earlier.
// A text with a restriction line (see restriction.h) needs source.
[[nodiscard]] Result<Filter> parse_filter_text(
    std::string_view text, const RestrictionSource* source = nullptr,
    AmbiguousMatches ambiguous_matches = AmbiguousMatches::kSkippable);

// Returns the conjunction of two texts, each of which is empty or compact JSON. One of them may begin with a
// restriction line.
std::string combine_filters(std::string_view first, std::string_view second);

}  // namespace driftless
