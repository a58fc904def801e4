#include "migration/value_rules/date_order.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>

#include "common/passages/document_id.h"
#include "common/result.h"
#include "common/text.h"
#include "common/types.h"
#include "migration/value_rules/month_names.h"
#include "migration/value_rules/timestamp.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {
namespace {

namespace chrono = std::chrono;

constexpr std::array kPartOrders{DateOrder::kDayMonthYear, DateOrder::kMonthDayYear,
                                 DateOrder::kYearMonthDay};
// Exceeds a date with a time and a zone.
constexpr size_t kMaxDateBytes = 96;
constexpr int kMinDateDigitCount = 3;  // 1-Mar-24

int parse_digits(std::string_view digits) {
  int value = 0;
  std::from_chars(digits.begin(), digits.end(), value);
  return value;
}

std::string format_day(chrono::year_month_day day) {
  return fmt::format("{:04}-{:02}-{:02}", static_cast<int>(day.year()), static_cast<unsigned>(day.month()),
                     static_cast<unsigned>(day.day()));
}

// Returns what a write with this order for the field stored for text, if that is not text.
std::optional<std::string> rewrite_date(std::string_view text, DateOrder order) {
  text = trim_white_space(text);
  if (text.size() > kMaxDateBytes || std::ranges::count_if(text, absl::ascii_isdigit) < kMinDateDigitCount) {
    return std::nullopt;
  }
  const std::string lowercase = fold_text(text);
  std::string_view rest = skip_weekday(lowercase);
  const std::optional<DateParts> parts = DateParts::consume_parts(rest);
  if (parts && parts->may_end_with_point()) {
    consume_any_of(rest, ".");
  }
  const std::optional<chrono::year_month_day> day = parts ? parts->read_day(order) : std::nullopt;
  if (!day || !parse_timestamp(fmt::format("2000-01-01{}", rest))) {
    return std::nullopt;
  }
  const bool keeps_spelling = absl::EndsWithIgnoreCase(std::string(text), std::string(rest));
  return format_day(*day).append(keeps_spelling ? text.substr(text.size() - rest.size()) : rest);
}

}  // namespace

std::optional<DateParts> DateParts::consume_parts(std::string_view& text) {
  std::string_view rest = text;
  const std::string_view first = consume_digits(rest, 2);
  const std::optional<char> separator = consume_any_of(rest, "/.- ");
  if (first.empty() || !separator) {
    return std::nullopt;
  }
  consume_any_of(rest, " ");
  const std::string_view name(rest.begin(), std::ranges::find_if_not(rest, absl::ascii_islower));
  rest.remove_prefix(name.size());
  const std::string_view second = name.empty() && separator != ' ' ? consume_digits(rest, 2) : "";
  const std::optional<int> month = find_month(name);
  if ((second.empty() && !month) || consume_any_of(rest, "/.- ") != separator) {
    return std::nullopt;
  }
  consume_any_of(rest, " ");
  const std::string_view third = consume_digits(rest);
  DateParts parts;
  parts.separator_ = *separator;
  parts.has_month_name_ = month.has_value();
  parts.has_full_year_ = third.size() == 4;
  // 1.2.24 is a version number.
  if (parts.resembles_identifier() ? first.size() != 2 || second.size() != 2 || third.size() != 2
                                   : third.size() != 2 && third.size() != 4) {
    return std::nullopt;
  }
  parts.values_ = {parse_digits(first), month.value_or(parse_digits(second)), parse_digits(third)};
  text = rest;
  return parts;
}

std::optional<chrono::year_month_day> DateParts::read_day(DateOrder order) const {
  auto [day, month, year] = values_;
  if (order == DateOrder::kYearMonthDay && !has_full_year_) {
    std::swap(day, year);
  } else if (order == DateOrder::kMonthDayYear && !has_month_name_) {
    std::swap(day, month);
  } else if (order != DateOrder::kDayMonthYear && order != DateOrder::kMonthDayYear) {
    return std::nullopt;
  }
  constexpr int kFirstYearOfLastCentury = 69;
  year += has_full_year_ ? 0 : (year < kFirstYearOfLastCentury ? 2000 : 1900);
  const chrono::year_month_day date = chrono::year(year) / month / day;
  return date.ok() ? std::optional(date) : std::nullopt;
}

std::optional<chrono::year_month_day> DateParts::read_certain_day() const {
  const auto day_first = read_day(DateOrder::kDayMonthYear);
  const auto month_first = read_day(DateOrder::kMonthDayYear);
  if (!has_full_year_ || (day_first && month_first && day_first != month_first)) {
    return std::nullopt;
  }
  return day_first ? day_first : month_first;
}

bool is_identifier_field(std::string_view field) {
  return field == kDocumentField;
}

std::vector<std::string> list_date_rewritings(std::string_view text) {
  std::vector<std::string> dates;
  for (const DateOrder order : kPartOrders) {
    if (const std::optional<std::string> date = rewrite_date(text, order)) {
      dates.push_back(*date);
    }
  }
  return dates;
}

}  // namespace driftless::legacy
