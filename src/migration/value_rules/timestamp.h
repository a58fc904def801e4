// Dates and times in the spellings that leave no doubt about the day and the month.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "migration/value_rules/value_rules.h"

namespace driftless::legacy {

// Four digits in this range, alone or within a text, are taken for a year.
inline constexpr int kFirstRecentYear = 1800;
inline constexpr int kLastRecentYear = 2199;

inline constexpr int64_t kSecondsPerDay = 86400;

struct Timestamp {
  int64_t unix_seconds = 0;
  // The digits after the point, without trailing zeros. In a leap second, ':' precedes them, which sorts
  // last.
  std::string fraction;
  // The length of the day, month or year that the text names. 0 if it names an instant.
  int64_t period_seconds = 0;
  // True for a month, and for 2024-061, 20240301, 2024/3/1, 31.3.2024, 2024-061 2 and 2024-gen-01, which may
  // be identifiers.
  bool is_ambiguous = false;
};

// Parses an ISO 8601 date, or another one with a four-digit year and one meaning. A time
// and an offset may follow. Without an offset, it is in UTC. Letters in text must be lowercase.
// rules is version 3 or later.
std::optional<Timestamp> parse_timestamp(std::string_view text, ValueRules rules = ValueRules::kVersion4);

// Returns the lowercase text without the name of a weekday at its start.
std::string_view skip_weekday(std::string_view text);

Timestamp make_year_timestamp(int year);

// True if the lowercase UTF-8 text holds a recent year, the parts of a date, or a digit outside ASCII.
bool resembles_date(std::string_view text);

enum class DateResemblance : char {
  kFraction,  // No date, but it may lie between two four-digit years: 1500.25 and "1.50025e3".
  kWeak,      // As likely an amount: "240301", "03.24" and the JSON number 2024.03.
  kStrong,    // A string with a recent year: "03.2024", "2024.03", "20032024" and "202403011030".
};

// text is a decimal number that is no timestamp. Returns nothing if no date has its digits.
std::optional<DateResemblance> find_date_resemblance(std::string_view text, bool is_json_number);

// True for a year such as 2000, which is more often an amount.
constexpr bool is_round_year(int year) {
  return year % 50 == 0;
}

// If the decimal number text spells a month, day or time, returns the factor of the year in its value: 100
// for 202406, and 0 if the year does not come first, as in 06.2024.
std::optional<int64_t> find_year_factor(std::string_view text);

}  // namespace driftless::legacy
