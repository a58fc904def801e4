#include "common/passages/date_order.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "common/json.h"
#include "common/passages/attribute.h"
#include "common/passages/document_id.h"
#include "common/passages/month_names.h"
#include "common/passages/timestamp.h"
#include "common/passages/unicode.h"
#include "common/text.h"
#include "common/types.h"

namespace driftless {
namespace {

namespace chrono = std::chrono;
namespace json = boost::json;

using FieldOrder = std::pair<std::string, DateOrder>;

// Indexed by DateOrder.
constexpr std::array<std::string_view, 5> kOrderNames{"", "keep", "dmy", "mdy", "ymd"};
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

// False if prefix, which skip_weekday() has skipped, names another weekday or may be a code.
bool is_weekday_of(std::string_view prefix, chrono::year_month_day day) {
  const std::optional<Timestamp> time = parse_timestamp(std::string(prefix) + format_day(day));
  return time && !time->is_ambiguous;
}

// Returns nothing if text stays as it is. is_date_field means that the request names field with order.
Result<std::optional<std::string>> rewrite_date(std::string_view field, std::string_view text,
                                                DateOrder order, bool is_date_field, ValueRules rules) {
  text = trim_white_space(text);
  const bool is_current = rules == ValueRules::kCurrent;
  if (text.size() > kMaxDateBytes || std::ranges::count_if(text, absl::ascii_isdigit) < kMinDateDigitCount) {
    return std::nullopt;
  }
  // A filter reads the folded text, in which all white space is alike.
  const std::string lowercase = is_current ? fold_text(text) : absl::AsciiStrToLower(std::string(text));
  std::string_view rest = is_current ? skip_weekday(lowercase) : lowercase;
  const std::string_view weekday(lowercase.data(), rest.data());
  const std::optional<DateParts> parts = DateParts::consume_parts(rest);
  if (is_current && parts && parts->may_end_with_point()) {
    consume_any_of(rest, ".");
  }
  if (!parts || (parts->resembles_identifier() && !is_date_field) ||
      !parse_timestamp(fmt::format("2000-01-01{}", rest)) ||
      std::ranges::none_of(kPartOrders,
                           [&](DateOrder other) { return parts->read_day(other).has_value(); })) {
    return std::nullopt;
  }
  const std::optional<chrono::year_month_day> day = parts->read_day(order);
  if (order != DateOrder::kUnspecified && !is_date_field && is_current &&
      (parts->has_only_short_numbers() || has_possible_code(lowercase) ||
       (day && !weekday.empty() && !is_weekday_of(weekday, *day)))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata.{0} is \"{1}\", which may be a date or an identifier: name the field in "
                      "`load --date-order` or the header {2}, as {0}={3} for a date or {0}=keep otherwise",
                      abbreviate_text(field, 80), text, kDateOrderHeader,
                      kOrderNames.at(to_underlying(order)));
  }
  if (day) {
    const bool keeps_spelling = absl::EndsWithIgnoreCase(std::string(text), std::string(rest));
    return format_day(*day).append(keeps_spelling ? text.substr(text.size() - rest.size()) : rest);
  }
  if (order == DateOrder::kUnspecified && parts->read_certain_day()) {
    return std::nullopt;
  }
  if (order != DateOrder::kUnspecified) {
    return make_error(ErrorCode::kInvalidArgument, "metadata.{} is \"{}\", which is no date in the order {}",
                      abbreviate_text(field, 80), text, kOrderNames.at(to_underlying(order)));
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "metadata.{0} is the ambiguous date \"{1}\": write it as YYYY-MM-DD, or give the order of its parts "
      "with `load --date-order` or the header {2}: {0}=dmy, mdy or ymd, or {0}=keep if it is no date",
      abbreviate_text(field, 80), text, kDateOrderHeader);
}

}  // namespace

Result<DateOrderRules> parse_date_order(std::string_view text) {
  DateOrderRules rules;
  const std::vector<std::string> elements = absl::StrSplit(std::string(text), ',', absl::SkipWhitespace());
  for (const std::string_view element : elements) {
    const size_t separator_index = element.rfind('=');
    const bool has_field = separator_index != std::string_view::npos;
    const std::string_view field = has_field ? trim_white_space(element.substr(0, separator_index)) : "";
    const std::string_view name = trim_white_space(has_field ? element.substr(separator_index + 1) : element);
    const auto* found = std::ranges::find(kOrderNames, name);
    if (name.empty() || found == kOrderNames.end() || (has_field && field.empty()) ||
        !is_valid_utf8(element) || std::ranges::any_of(element, absl::ascii_iscntrl)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} must be ORDER or FIELD=ORDER, where ORDER is dmy, mdy, ymd or keep, got \"{}\"",
                        kDateOrderHeader, make_printable(abbreviate_text(element, 80)));
    }
    if (has_field ? std::ranges::count(rules.field_orders, encode_field(field), &FieldOrder::first) != 0
                  : rules.default_order != DateOrder::kUnspecified) {
      return make_error(ErrorCode::kInvalidArgument, "{} has a second order for the same field: \"{}\"",
                        kDateOrderHeader, make_printable(abbreviate_text(element, 80)));
    }
    const auto order = static_cast<DateOrder>(found - kOrderNames.begin());
    if (has_field) {
      rules.field_orders.emplace_back(encode_field(field), order);
    } else {
      rules.default_order = order;
    }
  }
  return rules;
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

std::vector<std::string> list_date_rewritings(std::string_view text) {
  std::vector<std::string> dates;
  for (const DateOrder order : kPartOrders) {
    if (const std::optional<std::string> date =
            rewrite_date("", text, order, /*is_date_field=*/true, ValueRules::kCurrent)
                .value_or(std::nullopt)) {
      dates.push_back(*date);
    }
  }
  return dates;
}

Result<std::optional<json::value>> apply_date_order(std::string_view field, const json::value& value,
                                                    const DateOrderRules& rules) {
  const auto field_order =
      rules.field_orders.empty()
          ? rules.field_orders.end()
          : std::ranges::find(rules.field_orders, encode_field(field), &FieldOrder::first);
  const bool is_date_field = field_order != rules.field_orders.end();
  const DateOrder order = is_date_field ? field_order->second : rules.default_order;
  if (order == DateOrder::kKeep || is_identifier_field(field)) {
    return std::nullopt;
  }
  std::optional<json::value> rewritten;
  const auto elements = view_elements(value);
  for (size_t index = 0; index < elements.size(); ++index) {
    if (const json::string* text = elements[index].if_string()) {
      const auto date = rewrite_date(field, *text, order, is_date_field, rules.value_rules);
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
