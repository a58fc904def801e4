// Two metadata values, separated by a newline: numbers, timestamps and Unicode text must compare
// consistently.
#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <cstdlib>

#include "common/json.h"
#include "common/passages/date_order.h"
#include "common/passages/decimal.h"
#include "common/passages/filter.h"
#include "common/passages/timestamp.h"
#include "common/passages/unicode.h"

namespace driftless {
namespace {

// Returns nothing if the condition is invalid.
std::optional<bool> evaluate_condition(std::string_view value, std::string_view name,
                                       std::string_view operand) {
  const auto filter = parse_filter_text(fmt::format(R"({{"f":{{"{}":{}}}}})", name, operand));
  return filter ? std::optional(filter->matches(extract_attributes(fmt::format(R"({{"f":{}}})", value))))
                : std::nullopt;
}

// Returns text as a JSON string, and also as a JSON number if it spells one.
std::vector<std::string> list_json_scalars(const std::string& text) {
  std::vector<std::string> scalars(1);
  append_json_string(scalars[0], text);
  const std::optional<Decimal> number = parse_decimal(text);
  if (const auto parsed = parse_json(text); parsed && number) {
    scalars.push_back(format_json(*parsed));
    DRIFTLESS_CHECK(parse_decimal(scalars.back()).value_or(Decimal()).sort_key == number->sort_key);
  }
  return scalars;
}

void check_comparisons(const std::string& value, const std::string& operand) {
  DRIFTLESS_CHECK(evaluate_condition(value, "any_of", value) == true);
  DRIFTLESS_CHECK(evaluate_condition(value, "none_of_folded", value) == false);
  DRIFTLESS_CHECK(evaluate_condition(value, "gte", value) != false);
  DRIFTLESS_CHECK(evaluate_condition(value, "gt", value) != true);
  const bool is_equal = evaluate_condition(value, "any_of", operand) == true;
  DRIFTLESS_CHECK(evaluate_condition(value, "none_of", operand) == !is_equal);
  // A wall hides at least what a filter finds.
  DRIFTLESS_CHECK(!is_equal || evaluate_condition(value, "none_of_folded", operand) == false);
}

void check_wall_hides_variants(const std::string& text) {
  const std::string operand = list_json_scalars(text)[0];
  for (const std::string& variant : {absl::AsciiStrToUpper(text), " " + text + "\t", normalize_text(text)}) {
    DRIFTLESS_CHECK(evaluate_condition(list_json_scalars(variant)[0], "none_of_folded", operand) == false);
  }
}

// strtod rounds monotonically, so it can equate two numbers but never reverse them.
void check_number_order(const std::string& left, const std::string& right) {
  const std::optional<Decimal> left_number = parse_decimal(left);
  const std::optional<Decimal> right_number = parse_decimal(right);
  if (left_number && right_number &&
      std::strtod(left.c_str(), nullptr) < std::strtod(right.c_str(), nullptr)) {
    DRIFTLESS_CHECK(left_number->sort_key < right_number->sort_key);
  }
}

// Abseil parses RFC 3339, and moves a leap second into the next minute.
void check_timestamp(const std::string& text) {
  const std::optional<Timestamp> timestamp = parse_timestamp(absl::AsciiStrToLower(text));
  if (absl::Time expected; timestamp && absl::ParseTime(absl::RFC3339_full, text, &expected, nullptr)) {
    DRIFTLESS_CHECK(timestamp->unix_seconds + timestamp->fraction.starts_with(':') ==
                    absl::ToUnixSeconds(expected));
  }
}

// A date that a write accepts without an order has that meaning under each order that accepts it. A rewritten
// one is a date with one meaning.
void check_date_orders(const std::string& text) {
  const boost::json::value value(text);
  const std::optional<Timestamp> original = parse_timestamp(fold_text(text));
  DRIFTLESS_CHECK(!original || apply_date_order("f", value, {}).has_value());
  for (const DateOrder order : {DateOrder::kUnspecified, DateOrder::kDayMonthYear, DateOrder::kMonthDayYear,
                                DateOrder::kYearMonthDay}) {
    if (const auto rewritten = apply_date_order("f", value, {order}).value_or(std::nullopt)) {
      const std::optional<Timestamp> date = parse_timestamp(fold_text(rewritten->as_string()));
      DRIFTLESS_CHECK(date && order != DateOrder::kUnspecified);
      DRIFTLESS_CHECK(!original || original->unix_seconds == date->unix_seconds);
    }
  }
}

// A range fails on a text that resembles a date without being one.
void check_no_date_is_skipped(const std::string& text) {
  const Filter filter = parse_filter_text(R"({"f":{"lte":"9999-12-31"}})").value();
  const auto fields = extract_attributes(fmt::format(R"({{"f":{}}})", list_json_scalars(text)[0]));
  const std::string folded = fold_text(text);
  if (resembles_date(folded) && !parse_decimal(folded) && !parse_timestamp(folded)) {
    DRIFTLESS_CHECK(!check_range_is_decided(filter.conditions[0], "id", fields));
  }
}

void check_values(const std::string& left, const std::string& right) {
  check_number_order(left, right);
  check_timestamp(left);
  if (!is_valid_utf8(left) || !is_valid_utf8(right)) {
    return;
  }
  check_wall_hides_variants(left);
  check_date_orders(left);
  check_no_date_is_skipped(left);
  for (const std::string& value : list_json_scalars(left)) {
    for (const std::string& operand : list_json_scalars(right)) {
      check_comparisons(value, operand);
    }
  }
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string bytes(data, data + size);
  const size_t separator = bytes.find('\n');
  driftless::check_values(bytes.substr(0, separator), bytes.substr(separator + 1));
  return 0;
}
