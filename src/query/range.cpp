#include <algorithm>

#include "common/json.h"
#include "query/ambiguous_bounds.h"
#include "query/typed_intervals.h"
#include "schema/type_suggestion.h"

namespace driftless {
namespace {

using enum AttributeType;

Result<Comparison> compare_declared_values(std::string_view field, const FieldType& type,
                                           std::span<const Bound> bounds) {
  const bool is_date = type.get_kind() == FieldKind::kDate;
  NumberInterval numbers;
  TimeInterval times = kAllTimes;
  for (const Bound& bound : bounds) {
    const Scalar operand(*bound.operand);
    if (const std::optional<Date> date = is_date ? read_date_operand(type, operand) : std::nullopt) {
      apply_bound<TimeInterval>(times, bound, *date);
    } else if (const std::optional<Decimal> number = is_date ? std::nullopt : type.read_number(operand)) {
      apply_bound(numbers, bound, NumberInterval::make_point(*number));
    } else {
      return make_operand_error(fmt::format("{}.{}", field, bound.name), type, *bound.operand);
    }
  }
  Comparison comparison;
  is_date ? add_declared_dates(comparison, type, times) : add_amounts(comparison, type, numbers);
  return comparison;
}

tl::unexpected<Error> make_bound_error(std::string_view field, const Bound& bound) {
  TypeSuggestion suggestion;
  suggestion.add_value(*bound.operand);
  const std::string commands =
      format_suggested_commands(abbreviate_text(field, 256), suggestion.list_types());
  return make_error(
      ErrorCode::kInvalidArgument,
      "filter.{}.{} must be a number or a date with one meaning, such as 2024, 2024-03 or "
      "2024-03-01, and of the same kind as the other bound, got {}; for other spellings, declare "
      "the field: {}",
      abbreviate_text(field, 80), bound.name, abbreviate_json(*bound.operand), commands);
}

// A bound of four digits is both a number and a year. The range has the kinds that all of its bounds have.
Result<Comparison> compare_undeclared_values(std::string_view field, std::span<const Bound> bounds) {
  NumberInterval numbers;
  TimeInterval times = kAllTimes;
  bool has_numbers = true;
  bool has_times = true;
  bool has_year_bound = false;
  bool has_unusual_year = false;
  for (const Bound& bound : bounds) {
    const Scalar operand(*bound.operand);
    // With a decimal point, 2000.0 is no year.
    const std::optional<int> year = operand.text.size() == 4 ? operand.read_year() : std::nullopt;
    const std::optional<Date> date = year ? make_year(*year) : parse_date(operand.folded);
    has_numbers &= operand.number.has_value();
    has_times &= date.has_value();
    has_year_bound |= year && is_usual_year(*year) && year != 9999;
    has_unusual_year |= year && !is_usual_year(*year);
    if (!has_numbers && !has_times) {
      return make_bound_error(field, bound);
    }
    if (operand.number) {
      apply_bound(numbers, bound, NumberInterval::make_point(*operand.number));
    }
    if (date) {
      apply_bound<TimeInterval>(times, bound, *date);
    }
  }
  Comparison comparison;
  const auto refuse_types = [&](std::initializer_list<AttributeType> types) {
    std::ranges::transform(types, std::back_inserter(comparison.undecided), find_all_attributes);
  };
  refuse_types({kNumberString, kTextWithDigit});
  has_times ? add_dates(comparison, std::nullopt, times) : refuse_types({kDay, kMonth});
  if (has_numbers && (has_unusual_year || !has_year_bound)) {
    comparison.ambiguous = comparison.accepted;
  }
  if (has_numbers) {
    std::ranges::move(list_ambiguous_numbers(bounds), std::back_inserter(comparison.ambiguous));
  }
  has_numbers ? add_numbers(comparison.accepted, {kFourDigitNumber}, numbers)
              : add_years(comparison, {kFourDigitNumber}, times);
  has_numbers && !has_year_bound ? add_numbers(comparison.accepted, {kNumber}, numbers)
                                 : refuse_types({kNumber});
  return comparison;
}

}  // namespace

Result<Comparison> compare_with_bounds(std::string_view field, const FieldType& type,
                                       std::span<const Bound> bounds) {
  for (const Bound& bound : bounds) {
    if (!bound.operand->is_string() && !is_json_number(*bound.operand)) {
      return make_error(ErrorCode::kInvalidArgument, "filter.{}.{} must be a number or a date, got {}",
                        abbreviate_text(field, 80), bound.name, abbreviate_json(*bound.operand));
    }
  }
  if (type.get_kind() == FieldKind::kKeyword || is_identifier_field(field)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "filter.{} has the bound {}, but the field is a keyword, which has no order",
                      abbreviate_text(field, 80), bounds.front().name);
  }
  return type.get_kind() == FieldKind::kUndeclared ? compare_undeclared_values(field, bounds)
                                                   : compare_declared_values(field, type, bounds);
}

}  // namespace driftless
