#include "query/undecided_values.h"

#include <algorithm>

#include "common/json.h"
#include "common/types.h"
#include "common/unicode.h"
#include "schema/attribute_layout.h"
#include "schema/type_suggestion.h"

namespace driftless {
namespace {

using enum AttributeType;

// Returns the value of field that has attribute. A reading in some order does not tell its spelling.
boost::json::value find_value(const FieldAttributes& field, const std::string& attribute) {
  const auto type = static_cast<AttributeType>(attribute.front());
  const bool has_other_spelling = type > kDay && type != kMonth && type < kFourDigitNumber;
  for (const std::string& other : field.attributes) {
    if (has_other_spelling && other.front() >= to_underlying(kFourDigitNumber)) {
      boost::json::value value = decode_attribute(other);
      const auto readings = extract_attributes(format_json(boost::json::object{{"", value}}));
      if (!readings.empty() && std::ranges::binary_search(readings.front().attributes, attribute)) {
        return value;
      }
    }
  }
  return type == kShortYearDate ? boost::json::value() : decode_attribute(attribute);
}

bool has_number_string(const FieldAttributes& field) {
  return std::ranges::any_of(field.attributes, [](const std::string& attribute) {
    return attribute.starts_with(to_underlying(kNumberString)) ||
           attribute.starts_with(to_underlying(kNumberText));
  });
}

std::string explain_value(const Condition& condition, const FieldAttributes& field,
                          const std::string& attribute) {
  const auto type = static_cast<AttributeType>(attribute.front());
  const boost::json::value value = find_value(field, attribute);
  const bool compares_dates = std::ranges::any_of(condition.intervals, [](const AttributeInterval& interval) {
    return interval.begin.starts_with(to_underlying(kDay));
  });
  if (condition.is_declared || (compares_dates && (type == kMonth || type == kFourDigitNumber) &&
                                !condition.matches_attribute(attribute))) {
    return fmt::format(
        "{}, a month or a year of which the condition covers only a part. Use bounds that cover all "
        "or none of it{}",
        abbreviate_json(value),
        condition.is_declared ? ""
                              : fmt::format(". If it is no date, run `{}`",
                                            format_declaration_command(get_field_name(field.field),
                                                                       FieldType::parse("keyword").value())));
  }
  TypeSuggestion suggestion;
  suggestion.add_value(value);
  std::vector<FieldType> types = suggestion.list_types();
  if (type == kDay || type == kMonth) {
    types.push_back(FieldType::parse("keyword").value());
  }
  if (value.is_string() && has_short_year(fold_text(value.get_string()))) {
    return fmt::format(
        "{}, which may be a date without its century. Load it again with `--date-order FIELD=dmy:1950`, or "
        "with "
        "another order and first year. If it is no date, run {}",
        abbreviate_json(value), format_suggested_commands(get_field_name(field.field), types));
  }
  return fmt::format(
      "{}, which it cannot compare without a guess. Declare the field: {}{}", abbreviate_json(value),
      format_suggested_commands(get_field_name(field.field), types),
      type == kNumber && compares_dates ? ". For amounts, a bound such as 2000.0 works too" : "");
}

}  // namespace

Status check_condition_is_decided(const Condition& condition, std::string_view id,
                                  std::span<const FieldAttributes> fields) {
  const Condition is_undecided{condition.fields, condition.undecided_intervals};
  if (!is_undecided.matches(fields) ||
      Condition{condition.fields, condition.list_decided_intervals()}.matches(fields)) {
    return {};
  }
  for (const FieldAttributes& field : fields) {
    for (const std::string& attribute : field.attributes) {
      if (condition.fields.contains(field.field) && is_undecided.matches_attribute(attribute)) {
        const std::string remedy =
            condition.matches_attribute(attribute)
                ? "If the bounds are amounts, write them with a decimal point, such as 1000.0"
                : fmt::format("To leave out such passages{}, set {} (--skip-unreadable)",
                              has_number_string(field) ? ", unless a range matches them as numbers" : "",
                              kSkipOperator);
        return make_error(ErrorCode::kInvalidArgument,
                          "the filter on {0} meets passage \"{1}\", whose {0} is {2}. {3}",
                          abbreviate_text(get_field_name(field.field), 80), id,
                          explain_value(condition, field, attribute), remedy);
      }
    }
  }
  return {};
}

}  // namespace driftless
