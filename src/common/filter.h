// Metadata terms, and filters over them.
#pragma once

#include <boost/json/fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace driftless {

// One value of one metadata field, as text: the number 7 and the string "7" are the same term.
// A list gives one term per element, and null gives none.
struct Term {
  std::string field;
  std::string value;
  auto operator<=>(const Term&) const = default;
};

// metadata is Passage::metadata: a validated JSON object, or empty.
std::vector<Term> extract_terms(std::string_view metadata);

// A closed interval of numbers, or of ISO 8601 dates as seconds since 1970.
struct Range {
  enum class Kind { kNumber, kDate };
  Kind kind = Kind::kNumber;
  double minimum = 0;
  double maximum = 0;

  // Returns the number or the date that text stands for, if any.
  static std::optional<double> parse_point(Kind kind, std::string_view text);
  bool contains(std::optional<double> point) const { return point && *point >= minimum && *point <= maximum; }
  bool operator==(const Range&) const = default;
};

// A passage satisfies a condition when "some term of `field` matches" differs from `negated`.
struct Condition {
  std::string field;
  std::vector<std::string> values;  // Sorted. Ignored if range is set.
  std::optional<Range> range;
  bool negated = false;

  bool matches_value(std::string_view value) const;
  bool operator==(const Condition&) const = default;
};

// A conjunction. Without conditions, it accepts every passage.
struct Filter {
  std::vector<Condition> conditions;

  bool matches(std::span<const Term> terms) const;
  bool operator==(const Filter&) const = default;
};

// Parses the API's filter object, or an array of such objects, which all have to hold.
[[nodiscard]] Result<Filter> parse_filter(const boost::json::value& value);

// Parses the same as JSON text, which is how filters travel between processes. Empty text accepts all.
[[nodiscard]] Result<Filter> parse_filter_text(std::string_view text);

}  // namespace driftless
