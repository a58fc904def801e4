// Dates and times in the spellings that leave no doubt about the day and the month.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace driftless {

// Four digits in this range, alone or within a text, are taken for a year.
inline constexpr int kFirstRecentYear = 1800;
inline constexpr int kLastRecentYear = 2199;

struct Timestamp {
  int64_t unix_seconds = 0;
  // The digits after the point, without trailing zeros. In a leap second, ':' precedes them, which sorts
  // last.
  std::string fraction;
  // The length of the day, month or year that the text names. 0 if it names an instant.
  int64_t period_seconds = 0;
  // True for a month, and for 2024-061, 20240301, 2024/3/1 and 31.3.2024, which may be identifiers.
  bool is_ambiguous = false;
};

// Parses an ISO 8601 date, or another one with a four-digit year and one meaning. A time
// and an offset may follow. Without an offset, it is in UTC. Letters in text must be lowercase.
std::optional<Timestamp> parse_timestamp(std::string_view text);

Timestamp make_year_timestamp(int year);

// True if the lowercase UTF-8 text holds a recent year, the parts of a date, or a digit outside ASCII.
bool resembles_date(std::string_view text);

}  // namespace driftless
