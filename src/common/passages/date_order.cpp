#include "common/passages/date_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/month_names.h"
#include "common/passages/timestamp.h"
#include "common/text.h"
#include "common/types.h"

namespace driftless {
namespace {

namespace chrono = std::chrono;
namespace json = boost::json;

// Indexed by DateOrder.
constexpr std::array<std::string_view, 5> kOrderNames{"", "keep", "dmy", "mdy", "ymd"};
constexpr std::array kPartOrders{DateOrder::kDayMonthYear, DateOrder::kMonthDayYear,
                                 DateOrder::kYearMonthDay};
// Exceeds a date with a time and a zone.
constexpr size_t kMaxDateBytes = 96;

int parse_digits(std::string_view digits) {
  int value = 0;
  std::from_chars(digits.begin(), digits.end(), value);
  return value;
}

std::string format_day(chrono::year_month_day day) {
  return fmt::format("{:04}-{:02}-{:02}", static_cast<int>(day.year()), static_cast<unsigned>(day.month()),
                     static_cast<unsigned>(day.day()));
}

// Returns nothing if text stays as it is.
Result<std::optional<std::string>> rewrite_date(std::string_view field, std::string_view text,
                                                DateOrder order) {
  text = trim_white_space(text);
  if (text.empty() || text.size() > kMaxDateBytes || !absl::ascii_isdigit(text.front())) {
    return std::nullopt;
  }
  const std::string lowercase = absl::AsciiStrToLower(std::string(text));
  std::string_view rest = lowercase;
  const std::optional<DateParts> parts = DateParts::consume_parts(rest);
  if (!parts || !parse_timestamp(fmt::format("2000-01-01{}", rest)) ||
      std::ranges::none_of(kPartOrders,
                           [&](DateOrder other) { return parts->read_day(other).has_value(); })) {
    return std::nullopt;
  }
  if (const auto day = parts->read_day(order)) {
    return format_day(*day).append(text.substr(text.size() - rest.size()));
  }
  if (parts->resembles_identifier() || (order == DateOrder::kUnspecified && parts->read_certain_day())) {
    return std::nullopt;
  }
  if (order != DateOrder::kUnspecified) {
    return make_error(ErrorCode::kInvalidArgument, "metadata.{} is \"{}\", which is no date in the order {}",
                      abbreviate_text(field, 80), text, kOrderNames.at(to_underlying(order)));
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "metadata.{} is the ambiguous date \"{}\": write it as YYYY-MM-DD, or give the order of its parts with "
      "`load --date-order` or the header {}: dmy, mdy, ymd, or keep if it is no date",
      abbreviate_text(field, 80), text, kDateOrderHeader);
}

}  // namespace

Result<DateOrder> parse_date_order(std::string_view name) {
  const auto* found = std::ranges::find(kOrderNames, name);
  if (found == kOrderNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be dmy, mdy, ymd or keep, got \"{}\"",
                      kDateOrderHeader, make_printable(abbreviate_text(name, 80)));
  }
  return static_cast<DateOrder>(found - kOrderNames.begin());
}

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

Result<std::optional<json::value>> apply_date_order(std::string_view field, const json::value& value,
                                                    DateOrder order) {
  if (order == DateOrder::kKeep || is_identifier_field(field)) {
    return std::nullopt;
  }
  std::optional<json::value> rewritten;
  const auto elements = view_elements(value);
  for (size_t index = 0; index < elements.size(); ++index) {
    if (const json::string* text = elements[index].if_string()) {
      const auto date = rewrite_date(field, *text, order);
      DRIFTLESS_RETURN_IF_ERROR(date);
      if (const std::optional<std::string>& date_text = *date) {
        json::value& copy = rewritten ? *rewritten : rewritten.emplace(value);
        (copy.is_array() ? copy.get_array()[index] : copy) = *date_text;
      }
    }
  }
  return rewritten;
}

}  // namespace driftless
