#include "schema/date_order.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/regex.hpp>
#include <chrono>

#include "common/json.h"
#include "common/unicode.h"
#include "schema/attribute.h"
#include "schema/month_names.h"
#include "schema/schema.h"

namespace driftless {
namespace {

namespace chrono = std::chrono;
namespace json = boost::json;

// Exceeds a date with a time and a zone.
constexpr size_t kMaxDateBytes = 96;

// Three parts with equal separators, of which the first has one or two digits.
struct DateParts {
  int first = 0;
  int second = 0;
  int third = 0;
  bool has_month_name = false;  // The second part.
  bool has_full_year = false;   // The third part.
  bool has_slashes = false;
  std::optional<chrono::weekday> weekday;  // Set if an English name precedes them.
  std::string time;                        // What follows the parts.

  std::optional<chrono::year_month_day> read_day(DateOrder order, int first_year) const {
    const bool is_year_first = order == DateOrder::kYearMonthDay;
    const bool is_month_first = order == DateOrder::kMonthDayYear && !has_month_name;
    int year = is_year_first ? first : third;
    year = has_full_year ? year : first_year + (year - first_year % 100 + 100) % 100;
    const chrono::year_month_day day = chrono::year(year) / (is_month_first ? first : second) /
                                       (is_year_first    ? third
                                        : is_month_first ? second
                                                         : first);
    return day.ok() && !(is_year_first && has_full_year) ? std::optional(day) : std::nullopt;
  }
};

std::optional<DateParts> split_date(const std::string& folded) {
  static const boost::regex kPattern(
      R"((?:([^\d ,.]+)[ ,.]+)?(\d\d?)([/. -]) ?(?:(\d\d?)|([^\d/. -]+))\3 ?(\d{4}|\d\d)\.?((?:[t ,].*)?))");
  boost::smatch match;
  if (!boost::regex_match(folded, match, kPattern) ||
      (match[1].matched && !find_weekday(match.str(1)) && !is_foreign_weekday_name(match.str(1)))) {
    return std::nullopt;
  }
  const std::optional<int> second =
      match[4].matched ? std::stoi(match.str(4)) : find_month_number(match.str(5));
  if (!second || (match[4].matched && match[3] == " ") || !parse_date("2000-01-01" + match.str(7))) {
    return std::nullopt;
  }
  return DateParts{std::stoi(match.str(2)), *second,         std::stoi(match.str(6)),    match[5].matched,
                   match.length(6) == 4,    match[3] == "/", find_weekday(match.str(1)), match.str(7)};
}

// Returns nothing if text stays as it is.
Result<std::optional<std::string>> convert_date(std::string_view field, std::string_view text,
                                                DateOrder order, const FieldConversion& conversion) {
  text = trim_white_space(text);
  if (text.size() > kMaxDateBytes || std::ranges::count_if(text, absl::ascii_isdigit) < 3) {
    return std::nullopt;
  }
  const std::string folded = fold_text(text);
  const std::optional<DateParts> parts = split_date(folded);
  const int first_year = conversion.first_year.value_or(2000);
  if (!parts || std::ranges::none_of(kDateOrders, [&](DateOrder other) {
        return parts->read_day(other, first_year).has_value();
      })) {
    return std::nullopt;
  }
  const std::optional<chrono::year_month_day> day = parts->read_day(order, first_year);
  const bool has_other_weekday = day && parts->weekday && parts->weekday != chrono::weekday(*day);
  // 10.11.12 is as often a version number, and 12-gen-2024 a code.
  const bool may_be_code = parts->has_month_name ? parts->has_full_year && !parse_date(folded)
                                                 : !parts->has_full_year && !parts->has_slashes;
  if ((may_be_code || has_other_weekday) && !conversion.is_named) {
    return std::nullopt;
  }
  if (!parts->has_full_year && !conversion.first_year) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata.{0} is \"{1}\", whose year has no century: write four digits, or name the field "
        "in `load --date-order` or the header {2}, as {0}={3}:1950 for the years from 1950 to "
        "2049, or as {0}=keep if it is no date",
        abbreviate_text(field, 80), text, kDateOrderHeader, get_order_name(order));
  }
  if (!day) {
    return make_error(ErrorCode::kInvalidArgument, "metadata.{} is \"{}\", which is no date in the order {}",
                      abbreviate_text(field, 80), text, get_order_name(order));
  }
  const bool keeps_spelling = absl::EndsWithIgnoreCase(std::string(text), parts->time);
  return fmt::format("{:04}-{:02}-{:02}{}", static_cast<int>(day->year()),
                     static_cast<unsigned>(day->month()), static_cast<unsigned>(day->day()),
                     keeps_spelling ? text.substr(text.size() - parts->time.size()) : parts->time);
}

std::optional<DateConversion> parse_conversion(std::string_view text, bool has_field) {
  if (text == "keep") {
    return DateConversion();
  }
  const std::string_view name = text.substr(0, text.find(':'));
  DateConversion conversion{find_date_order(name)};
  if (int year = 0; name != text) {
    if (!has_field || !absl::SimpleAtoi(std::string(text.substr(name.size() + 1)), &year) || year < 1000 ||
        year > 9900) {
      return std::nullopt;
    }
    conversion.first_year = year;
  }
  return conversion.order ? std::optional(conversion) : std::nullopt;
}

}  // namespace

Result<DateOrderRules> parse_date_order(std::string_view text) {
  DateOrderRules rules;
  bool has_default = false;
  const std::vector<std::string> elements = absl::StrSplit(std::string(text), ',', absl::SkipWhitespace());
  for (const std::string_view element : elements) {
    const size_t separator_index = element.rfind('=');
    const bool has_field = separator_index != std::string_view::npos;
    const std::string_view field = has_field ? trim_white_space(element.substr(0, separator_index)) : "";
    const std::optional<DateConversion> conversion = parse_conversion(
        trim_white_space(has_field ? element.substr(separator_index + 1) : element), has_field);
    if (!conversion || (has_field && field.empty()) || !is_valid_utf8(element) ||
        std::ranges::any_of(element, absl::ascii_iscntrl)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "{} must be ORDER, FIELD=ORDER or FIELD=ORDER:FIRST_YEAR, where ORDER is dmy, mdy, ymd "
          "or keep, got \"{}\"",
          kDateOrderHeader, make_printable(abbreviate_text(element, 80)));
    }
    if (has_field ? !rules.field_conversions.emplace(encode_field(field), *conversion).second
                  : std::exchange(has_default, true)) {
      return make_error(ErrorCode::kInvalidArgument, "{} has a second order for the same field: \"{}\"",
                        kDateOrderHeader, make_printable(abbreviate_text(element, 80)));
    }
    rules.default_conversion = has_field ? rules.default_conversion : *conversion;
  }
  return rules;
}

FieldConversion find_conversion(const DateOrderRules& rules, std::string_view field) {
  if (rules.is_empty() || is_identifier_field(field)) {
    return {};
  }
  const auto named = rules.field_conversions.empty() ? rules.field_conversions.end()
                                                     : rules.field_conversions.find(encode_field(field));
  if (named != rules.field_conversions.end()) {
    return {named->second, /*is_named=*/true};
  }
  const bool is_keyword = rules.schema && rules.schema->get_type(field).get_kind() == FieldKind::kKeyword;
  return {is_keyword ? DateConversion() : rules.default_conversion};
}

Result<std::optional<json::value>> convert_dates(std::string_view field, const json::value& value,
                                                 const FieldConversion& conversion) {
  std::optional<json::value> converted;
  const auto elements = view_elements(value);
  for (size_t index = 0; conversion.order && index < elements.size(); ++index) {
    if (const json::string* text = elements[index].if_string()) {
      const auto date = convert_date(field, *text, *conversion.order, conversion);
      DRIFTLESS_RETURN_IF_ERROR(date);
      if (const std::optional<std::string>& date_text = *date) {
        json::value& copy = converted ? *converted : converted.emplace(value);
        (copy.is_array() ? copy.get_array()[index] : copy) = *date_text;
      }
    }
  }
  return converted;
}

}  // namespace driftless
