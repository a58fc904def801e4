// Two metadata values, separated by a newline: numbers, timestamps and Unicode text must compare
// consistently.
#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <cstdlib>

#include "common/json.h"
#include "common/unicode.h"
#include "query/undecided_values.h"
#include "schema/attribute_layout.h"
#include "schema/date_order.h"
#include "schema/field_type.h"
#include "schema/value_key.h"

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
  DRIFTLESS_CHECK(evaluate_condition(value, "lt", value) != true);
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
  const std::optional<Date> date = parse_date(absl::AsciiStrToLower(text));
  if (absl::Time expected; date && absl::ParseTime(absl::RFC3339_full, text, &expected, nullptr)) {
    const int64_t seconds = absl::ToUnixSeconds(expected);
    DRIFTLESS_CHECK(get_unix_seconds(date->begin) == seconds || get_unix_seconds(date->end) == seconds);
  }
}

// A converted value is a date with one meaning, and keeps the one that it had.
void check_date_orders(const std::string& text) {
  const std::optional<Date> original = parse_date(fold_text(text));
  for (const DateOrder order : kDateOrders) {
    if (const auto converted =
            convert_dates("f", boost::json::value(text), {{order}}).value_or(std::nullopt)) {
      const std::optional<Date> date = parse_date(fold_text(converted->as_string()));
      DRIFTLESS_CHECK(date && original.value_or(*date) == date);
    }
  }
}

// A range on an undeclared field matches or refuses each text that has a digit.
void check_no_date_is_skipped(const std::string& text) {
  const Filter filter = parse_filter_text(R"({"f":{"lte":"9999-12-31"}})").value();
  const auto fields = extract_attributes(fmt::format(R"({{"f":{}}})", list_json_scalars(text)[0]));
  DRIFTLESS_CHECK(std::ranges::none_of(text, absl::ascii_isdigit) || filter.matches(fields) ||
                  !check_condition_is_decided(filter.conditions[0], "id", fields));
}

// The index finds each value that a declared type accepts, and counts it in one group.
void check_declared_types(const std::string& value) {
  const Scalar scalar(parse_json(value).value());
  const auto fields = extract_attributes(fmt::format(R"({{"f":{}}})", value));
  for (const auto& [kind, format] : {std::pair{"keyword", ""},
                                     {"number", ""},
                                     {"number", "decimal_comma"},
                                     {"date", ""},
                                     {"date", "dmy"},
                                     {"date", "mdy"},
                                     {"date", "%Y%m%d"},
                                     {"date", "%m%Y"},
                                     {"date", "unix_milliseconds"}}) {
    const FieldType type = FieldType::parse(kind, format).value();
    // As an operand, four digits are a year.
    if (!type.accepts_value(scalar) || (type.get_unit_nanoseconds() != 0 && scalar.read_year())) {
      continue;
    }
    const auto filter =
        fmt::format(R"({{"f":{{"any_of":{},"type":"{}","format":"{}"}}}})", value, kind, format);
    DRIFTLESS_CHECK(parse_filter_text(filter).value().matches(fields));
    const std::string grouping = encode_grouping("f", type);
    DRIFTLESS_CHECK(std::ranges::count_if(fields.at(0).attributes, [&](const std::string& attribute) {
                      return Grouping(grouping).make_value_key(attribute).has_value();
                    }) == 1);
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
    check_declared_types(value);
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
