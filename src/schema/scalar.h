// A metadata value or an operand: a string, number or boolean.
#pragma once

#include <boost/json/fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "common/decimal.h"

namespace driftless {

// Returns nothing unless text has the syntax of a JSON number.
std::optional<Decimal> parse_json_number(std::string_view text);

struct Scalar {
  // An identifier keeps its Unicode form, and is no number.
  explicit Scalar(const boost::json::value& value, bool is_identifier = false);

  // True for a JSON number, and for the one string that is its shortest spelling. "1.234" is none, because
  // it may be 1234.
  bool is_plain_number() const { return is_json_number || is_number_string; }
  // Returns the value of four digits.
  std::optional<int> read_year() const;
  // The input of parse_ordered_date(). A JSON number has no spelling, so 20240301.0 is 20240301.
  std::string_view get_date_text() const;

  bool is_json_number;
  bool is_number_string = false;
  std::string text;               // In NFC.
  std::string folded;             // See fold_text().
  std::optional<Decimal> number;  // Set if text has the syntax of a JSON number.
};

}  // namespace driftless
