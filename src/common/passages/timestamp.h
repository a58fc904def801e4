// Dates and times in the spellings that leave no doubt about the day and the month.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace driftless {

struct Timestamp {
  int64_t unix_seconds = 0;
  // The digits after the point, without trailing zeros. In a leap second, ':' precedes them, which sorts
  // last.
  std::string fraction;
  // The length of the day or month that the text names. 0 if it names an instant.
  int64_t period_seconds = 0;
  // True for 2024-03, 2024-061, 20240301 and 2024/3/1, which are just as often identifiers.
  bool is_ambiguous = false;
};

// Parses an ISO 8601 date, another one that starts with the year, or one with an English month name. A time
// and an offset may follow. Without an offset, it is in UTC. Letters in text must be lowercase.
std::optional<Timestamp> parse_timestamp(std::string_view text);

}  // namespace driftless
