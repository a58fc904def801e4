// Dates such as 01/03/2024, whose meaning depends on the order of their parts.
#pragma once

#include <array>
#include <boost/json/fwd.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "migration/value_rules/value_rules.h"

namespace driftless::legacy {

enum class DateOrder {
  kDayMonthYear,
  kMonthDayYear,
  kYearMonthDay,
};

// Three parts with equal separators, of which the first has one or two digits.
class DateParts {
 public:
  // Removes the parts from the start of text, whose letters must be lowercase.
  static std::optional<DateParts> consume_parts(std::string_view& text);

  // Returns nothing if the parts are no date in that order. Two-digit years are 1969 to 2068, as in POSIX.
  std::optional<std::chrono::year_month_day> read_day(DateOrder order) const;
  // Returns the day if the year has four digits, and the valid orders agree.
  std::optional<std::chrono::year_month_day> read_certain_day() const;
  // True for "1. 3. 2024", after which some languages write another point.
  bool may_end_with_point() const { return has_full_year_ && separator_ == '.'; }
  bool has_only_short_numbers() const { return !has_full_year_ && !has_month_name_; }
  // True for 10.11.12 and 10-11-12, which are just as often version numbers and bank codes.
  bool resembles_identifier() const { return has_only_short_numbers() && separator_ != '/'; }

 private:
  std::array<int, 3> values_{};
  char separator_ = 0;
  bool has_month_name_ = false;  // The second part.
  bool has_full_year_ = false;   // The third part.
};

// True for the field that holds a document's ID, which may look like a date.
bool is_identifier_field(std::string_view field);

// Returns what each order stores for text in a named field, if it rewrites text.
std::vector<std::string> list_date_rewritings(std::string_view text);

}  // namespace driftless::legacy
