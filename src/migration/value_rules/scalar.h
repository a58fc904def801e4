// A JSON scalar, and the number or time that its text spells. Private to this directory.
#pragma once

#include <boost/json/fwd.hpp>

#include "migration/value_rules/decimal.h"
#include "migration/value_rules/timestamp.h"

namespace driftless::legacy {

// A number equals each string that spells it in JSON, but two strings compare as text: "1.10" is not "1.1".
enum class NumberSource : char {
  kNumber = 1,
  kCanonicalString,
  kJsonString,
  kJsonStringIfFolded,
  kOtherString,
};

struct Scalar {
  // An identifier has an order if it spells a time, but equals only the same bytes.
  explicit Scalar(const boost::json::value& value, bool is_identifier = false,
                  ValueRules rules = ValueRules::kVersion4);

  // Requires number.
  NumberSource get_number_source() const;
  // Returns the value of four digits, which a bound of a range reads as a year too.
  std::optional<int> read_year() const;
  // True for YYYY-MM-DD, except in an identifier.
  bool is_iso_day() const;
  bool has_unambiguous_time() const { return time && !time->is_ambiguous; }
  // True if both are numbers, both are the same time, or both are only text.
  bool has_same_reading(const Scalar& other) const;

  bool is_number;
  std::string text;
  std::string folded;
  std::optional<Decimal> number;
  std::optional<Timestamp> time;
};

}  // namespace driftless::legacy
