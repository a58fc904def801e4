// Converts dates such as 01/03/2024 to YYYY-MM-DD, in the order that a request names for them.
#pragma once

#include <boost/json/fwd.hpp>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/date.h"

namespace driftless {

class Schema;

// The request header that carries the input of parse_date_order().
inline constexpr std::string_view kDateOrderHeader = "Date-Order";

struct DateConversion {
  std::optional<DateOrder> order;  // Without one, values stay as they are.
  // A two-digit year is one of the 100 years from this one. Without it, such a year is refused.
  std::optional<int> first_year;
};

struct DateOrderRules {
  DateConversion default_conversion;
  std::map<std::string, DateConversion> field_conversions;  // By encode_field().
  // May be null. default_conversion leaves the fields that it declares as keywords, which match only as
  // written.
  std::shared_ptr<const Schema> schema;

  bool is_empty() const { return !default_conversion.order && field_conversions.empty(); }
};

// Parses a comma-separated list of ORDER and FIELD=ORDER, where ORDER is dmy, mdy, ymd or keep. After a
// field, a first year may follow, as in signed=dmy:1950. The text may be empty.
[[nodiscard]] Result<DateOrderRules> parse_date_order(std::string_view text);

// Returns the conversion of a field's values, and whether the rules name the field.
struct FieldConversion : DateConversion {
  bool is_named = false;
};
FieldConversion find_conversion(const DateOrderRules& rules, std::string_view field);

// value is the metadata value or the operand of field. Returns what replaces it, or nothing.
[[nodiscard]] Result<std::optional<boost::json::value>> convert_dates(std::string_view field,
                                                                      const boost::json::value& value,
                                                                      const FieldConversion& conversion);

}  // namespace driftless
