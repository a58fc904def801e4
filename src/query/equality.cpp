#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/json.h"
#include "common/types.h"
#include "common/unicode.h"
#include "query/typed_intervals.h"

namespace driftless {
namespace {

namespace json = boost::json;

using enum AttributeType;
using Intervals = std::vector<AttributeInterval>;

void add_attribute(Intervals& intervals, const std::string& attribute) {
  intervals.push_back(make_point_interval(attribute));
}

// Adds the JSON number, and the string that is its shortest spelling.
void add_plain_number(Intervals& intervals, const Decimal& number) {
  add_attribute(intervals, make_number_attribute(classify_json_number(number), number));
  const Scalar spelling(json::value(format_decimal(number)));
  add_attribute(intervals, make_spelling_attribute(spelling, std::nullopt));
}

// A JSON number is its shortest spelling.
void add_same_spelling(Intervals& intervals, const Scalar& operand, const std::optional<Date>& date) {
  if (operand.number && (operand.is_json_number || operand.number->syntax == Decimal::Syntax::kCanonical)) {
    add_plain_number(intervals, *operand.number);
  } else {
    add_attribute(intervals, make_spelling_attribute(operand, date));
  }
}

// Adds the values whose folded text differs from that of operand only in punctuation. Numbers and YYYY-MM-DD
// have no text key, so their spellings are derived from the operand's digits.
void add_folded_spellings(Intervals& intervals, const Scalar& operand) {
  const auto add_texts = [&](AttributeType type) {
    intervals.push_back(
        make_text_interval({to_underlying(type)}, operand.folded, operand.text, TextMatch::kFolded));
  };
  if (classify_text(operand.folded) == kText) {
    add_texts(kText);
    return;
  }
  // As in an undeclared field, a number equals the strings that spell it.
  if (const std::optional<Decimal> number = parse_json_number(operand.folded)) {
    add_attribute(intervals, make_number_attribute(classify_json_number(*number), *number));
    for (const AttributeType type : {kAmount, kPointAmount}) {
      const std::string amount = make_number_attribute(type, *number);
      intervals.push_back({amount, operand.is_json_number ? amount + kOtherSyntax : amount});
    }
  }
  // The sign of a JSON number is no punctuation.
  if (operand.is_json_number && operand.text.starts_with('-')) {
    add_attribute(intervals, append_text_key({to_underlying(kTextWithDigit)}, operand.folded, operand.text));
    return;
  }
  add_texts(kTextWithDigit);
  add_texts(kDateText);
  const std::string key = remove_punctuation(operand.folded);
  if (key.find_first_not_of("0123456789 ") != std::string::npos) {
    return;
  }
  const std::string digits = absl::StrReplaceAll(key, {{" ", "."}});
  if (const Scalar number = Scalar(json::value(digits)); number.number) {
    add_attribute(intervals, make_number_attribute(classify_json_number(*number.number), *number.number));
    add_attribute(intervals, make_spelling_attribute(number, std::nullopt));
    add_attribute(intervals, make_spelling_attribute(Scalar(json::value("-" + digits)), std::nullopt));
  }
  const Scalar day(json::value(absl::StrReplaceAll(key, {{" ", "-"}})));
  add_attribute(intervals, make_spelling_attribute(day, parse_date(day.folded)));
}

// Adds what a date field of some format would find in times, or could not decide.
void add_possible_dates(Intervals& intervals, const TimeInterval& times) {
  Comparison dates;
  add_dates(dates, std::nullopt, times);
  for (const DateOrder order : kDateOrders) {
    add_dates(dates, order, times);
  }
  add_years(dates, {kFourDigitNumber, kNumberString}, times);
  dates.accepted.push_back(find_all_attributes(kShortYearDate));
  add_unix_times(dates.accepted, kNanosecondsPerSecond, times);
  add_unix_times(dates.accepted, kNanosecondsPerSecond / 1000, times);
  std::ranges::move(dates.accepted, std::back_inserter(intervals));
  std::ranges::move(dates.undecided, std::back_inserter(intervals));
}

void add_undeclared_number(Intervals& intervals, const Scalar& operand, const Decimal& number) {
  // A number equals each string that spells it in JSON, but two strings compare as text: "1.10" is not "1.1".
  if (operand.is_json_number) {
    add_attribute(intervals, make_number_attribute(kAmount, number));
    add_attribute(intervals, make_number_attribute(kPointAmount, number));
  }
  add_attribute(intervals, make_number_attribute(classify_json_number(number), number));
}

void add_undeclared_values(Comparison& comparison, const Scalar& operand) {
  const std::optional<Date> date = operand.number ? std::nullopt : parse_date(operand.folded);
  const std::string spelling = make_spelling_attribute(operand, date);
  // 2024-03 and 2024/3/1 may be matter numbers, of which 03/2024 and 2024/03/01 are others.
  const bool may_be_code = spelling.front() != to_underlying(kDay) &&
                           operand.folded.find_first_not_of("0123456789-/. ") == std::string::npos;
  if (date && !may_be_code) {
    const AttributeType type = date->is_partial ? kMonth : kDay;
    comparison.accepted.push_back(
        {make_date_attribute(type, date->begin), make_date_attribute(type, date->end)});
  } else {
    add_same_spelling(comparison.accepted, operand, date);
  }
  if (date) {
    add_possible_dates(comparison.undecided, *date);
  } else if (operand.number) {
    add_undeclared_number(comparison.accepted, operand, *operand.number);
    // With a decimal point, 2000.0 is no year.
    if (const auto year = operand.read_year(); year && operand.text.size() == 4 && is_usual_year(*year)) {
      add_possible_dates(comparison.undecided, make_year(*year));
    }
  } else {
    for (const DateOrder order : kDateOrders) {
      if (const std::optional<Date> reading = parse_ordered_date(operand.folded, order);
          reading && !reading->is_partial) {
        add_possible_dates(comparison.undecided, *reading);
      }
    }
  }
}

// Returns false if operand does not fit.
bool add_declared_values(Comparison& comparison, const FieldType& type, const Scalar& operand) {
  if (type.get_kind() == FieldKind::kKeyword) {
    add_same_spelling(comparison.accepted, operand,
                      operand.number ? std::nullopt : parse_date(operand.folded));
    return true;
  }
  if (type.get_kind() == FieldKind::kNumber) {
    const std::optional<Decimal> number = type.read_number(operand);
    if (number) {
      add_amounts(comparison, type, NumberInterval::make_point(*number));
    }
    return number.has_value();
  }
  const std::optional<Date> date = read_date_operand(type, operand);
  if (date) {
    add_declared_dates(comparison, type, *date);
  }
  return date.has_value();
}

}  // namespace

Status add_equal_values(Comparison& comparison, std::string_view field, const FieldType& type,
                        const json::value& operand, TextMatch match) {
  if (match == TextMatch::kCanonical && is_identifier_field(field)) {
    add_attribute(comparison.accepted,
                  make_spelling_attribute(Scalar(operand, /*is_identifier=*/true), std::nullopt));
    return {};
  }
  const Scalar scalar(operand);
  if (type.get_kind() == FieldKind::kUndeclared) {
    add_undeclared_values(comparison, scalar);
  } else if (!add_declared_values(comparison, type, scalar)) {
    return make_operand_error(field, type, operand);
  }
  if (match == TextMatch::kFolded) {
    add_folded_spellings(comparison.accepted, scalar);
  }
  return {};
}

}  // namespace driftless
