// Reads dates and times. Every year has four digits: nothing here assumes a century.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace driftless {

// Since 1970 in UTC, without leap seconds.
__extension__ using UnixNanoseconds = __int128;

inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// The instants from begin up to, and without, end.
struct TimeInterval {
  UnixNanoseconds begin = 0;
  UnixNanoseconds end = 0;

  bool operator==(const TimeInterval&) const = default;
};

// The years 0 to 9999.
inline constexpr TimeInterval kAllTimes{UnixNanoseconds{-62'167'219'200} * kNanosecondsPerSecond,
                                        UnixNanoseconds{253'402'300'800} * kNanosecondsPerSecond};

// A time of day lasts one nanosecond.
struct Date : TimeInterval {
  bool is_partial = false;  // A month or a year.

  bool operator==(const Date&) const = default;
};

enum class DateOrder : uint8_t { kDayMonthYear, kMonthDayYear, kYearMonthDay };

inline constexpr std::array kDateOrders{DateOrder::kDayMonthYear, DateOrder::kMonthDayYear,
                                        DateOrder::kYearMonthDay};

std::string_view get_order_name(DateOrder order);
std::optional<DateOrder> find_date_order(std::string_view name);

// Parses a month, day or time that has one meaning, such as "2024-03", "31.03.2024" or "1 march 2024 3 pm".
// A time without an offset is in UTC. folded is a result of fold_text(). A number is never such a date.
std::optional<Date> parse_date(std::string_view folded);

// Parses digits whose meaning depends on the order of the parts: "01/03/2024 10:00", "20240301", "1032024",
// which has lost a leading zero, and the months "202403" and "03.2024". A month has no day, so
// kDayMonthYear reads none. Digits without separators need a year for which is_usual_year() holds.
std::optional<Date> parse_ordered_date(std::string_view folded, DateOrder order);

// True for "01/03/24" and "1-mar-24 10:00", which may be any date, since they lack a century.
bool has_short_year(std::string_view folded);

// True from 1800 to 2199, and for 9999, which stands for "never".
bool is_usual_year(int year);

Date make_year(int year);

// Returns the year or the month that contains time.
Date find_year(UnixNanoseconds time);
Date find_month(UnixNanoseconds time);

// Rounds down.
int64_t get_unix_seconds(UnixNanoseconds time);

}  // namespace driftless
