#include "migration/value_rules/equality.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "common/json.h"
#include "common/types.h"
#include "migration/value_rules/attribute_layout.h"
#include "migration/value_rules/date_order.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {
namespace {

namespace json = boost::json;

using Intervals = std::vector<AttributeInterval>;

Scalar parse_operand(std::string_view field, const json::value& scalar, TextMatch match,
                     ValueRules rules = ValueRules::kVersion4) {
  const bool is_identifier = match == TextMatch::kCanonical && is_identifier_field(field);
  Scalar operand(scalar, is_identifier, rules);
  operand.is_number &= !is_identifier;  // The number 7 names the ID "7", and not also "7.0".
  return operand;
}

AttributeInterval find_same_text(AttributeType type, const Scalar& operand, TextMatch match) {
  return make_text_interval({to_underlying(type)}, operand.folded, operand.text, match);
}

// Returns the JSON number, and the string if number has the canonical syntax.
AttributeInterval find_canonical_number(const Decimal& number) {
  const bool is_canonical = number.syntax == Decimal::Syntax::kCanonical;
  return {
      make_number_prefix(number, NumberSource::kNumber),
      make_number_prefix(number, is_canonical ? NumberSource::kJsonString : NumberSource::kCanonicalString)};
}

Intervals find_operand_numbers(const Scalar& operand, const Decimal& number, TextMatch match) {
  const auto find_string = [&](NumberSource source) {
    return make_text_interval(make_number_prefix(number, source), operand.folded, operand.text, match);
  };
  const NumberSource source = operand.get_number_source();
  const NumberSource first_textual_source =
      match == TextMatch::kFolded ? NumberSource::kOtherString : NumberSource::kJsonStringIfFolded;
  if (source == NumberSource::kNumber) {
    return {{make_number_prefix(number, source), make_number_prefix(number, first_textual_source)}};
  }
  if (source >= first_textual_source) {
    return {find_string(source)};
  }
  return {find_canonical_number(number), find_string(NumberSource::kJsonString),
          find_string(NumberSource::kJsonStringIfFolded)};
}

// Returns the equal values that are of the same kind as operand: numbers, times or text.
Intervals find_equal_values_of_type(const Scalar& operand, TextMatch match) {
  if (operand.number) {
    return find_operand_numbers(operand, *operand.number, match);
  }
  if (const std::optional<Timestamp>& time = operand.time) {
    if (!time->is_ambiguous) {
      return {make_time_interval(AttributeType::kTime, *time)};
    }
    return {make_text_interval(
        make_time_prefix(AttributeType::kAmbiguousTime, time->unix_seconds, time->fraction), operand.folded,
        operand.text, match)};
  }
  const AttributeType type = classify_text(operand.folded);
  if (match == TextMatch::kCanonical || type == AttributeType::kText) {
    return {find_same_text(type, operand, match)};
  }
  // Punctuation, which a folded comparison ignores, can decide between these types.
  return {find_same_text(AttributeType::kTextWithDigit, operand, match),
          find_same_text(AttributeType::kTextLikeDate, operand, match)};
}

// Returns the values whose text is that of operand, whatever it means.
AttributeInterval find_same_spelling(const Scalar& operand) {
  if (operand.number && operand.get_number_source() <= NumberSource::kCanonicalString) {
    return {make_number_prefix(*operand.number, NumberSource::kNumber),
            make_number_prefix(*operand.number, NumberSource::kJsonString)};
  }
  if (operand.time && operand.is_iso_day()) {
    return make_point_interval(make_time_attribute(*operand.time));
  }
  return find_same_text(
      operand.number || operand.time ? AttributeType::kSpelling : classify_text(operand.folded), operand,
      TextMatch::kCanonical);
}

// Appends the values of every type whose folded text differs from that of operand only in punctuation. The
// most common values have no kSpelling attribute, so their spellings are derived from the operand's digits.
void append_folded_spellings(Intervals& intervals, const Scalar& operand) {
  if (classify_text(operand.folded) == AttributeType::kText) {
    return;
  }
  for (const AttributeType type :
       {AttributeType::kSpelling, AttributeType::kTextWithDigit, AttributeType::kTextLikeDate}) {
    intervals.push_back(find_same_text(type, operand, TextMatch::kFolded));
  }
  const std::string key = remove_punctuation(operand.folded);
  if (key.find_first_not_of("0123456789 ") != std::string::npos) {
    return;
  }
  if (const std::optional<Decimal> number = parse_decimal(absl::StrReplaceAll(key, {{" ", "."}}));
      number && number->syntax != Decimal::Syntax::kOther) {
    intervals.push_back(find_canonical_number(*number));
  }
  if (const Scalar day(json::value(absl::StrReplaceAll(key, {{" ", "-"}}))); day.is_iso_day()) {
    intervals.push_back(find_same_spelling(day));
  }
}

}  // namespace

Intervals find_equal_attributes(std::string_view field, const json::value& scalar, TextMatch match) {
  const Scalar operand = parse_operand(field, scalar, match);
  Intervals intervals = find_equal_values_of_type(operand, match);
  // The sign of a JSON number is no punctuation.
  if (match == TextMatch::kFolded && !(operand.is_number && operand.text.starts_with('-'))) {
    append_folded_spellings(intervals, operand);
  }
  return intervals;
}

AllowedAttributes find_allowed_attributes(std::string_view field, const json::value& scalar, TextMatch match,
                                          ValueRules rules) {
  if (rules == ValueRules::kVersion4) {
    return {find_equal_attributes(field, scalar, match)};
  }
  const Scalar operand = parse_operand(field, scalar, match);
  // Version 1 compares the bytes of names and values.
  if (rules == ValueRules::kVersion1) {
    if (normalize_text(field) != field || (scalar.is_string() && scalar.get_string() != operand.text)) {
      return {{make_point_interval(make_unnormalized_attribute(field, scalar, operand))}};
    }
    return {{find_same_spelling(operand)}, {make_prefix_interval(make_unnormalized_prefix(operand))}};
  }
  if (!operand.has_same_reading(parse_operand(field, scalar, match, rules))) {
    return {{find_same_spelling(operand)}};
  }
  AllowedAttributes allowed{find_equal_values_of_type(operand, match)};
  if (operand.has_unambiguous_time() || match == TextMatch::kFolded) {
    allowed.excluded.push_back(find_reinterpreted_attributes(rules));
  }
  return allowed;
}

AttributeInterval find_reinterpreted_attributes(ValueRules rules) {
  AttributeInterval interval = find_all_attributes(AttributeType::kFirstRulesVersion);
  interval.begin += static_cast<char>(to_underlying(rules) + 1);
  return interval;
}

TextMatch select_exclusion_match(std::string_view field, const json::value& operand, ValueRules rules) {
  // Up to version 2, an identifier compares as any value does. Up to version 3, NFC may drop U+11A7.
  const bool was_looser =
      (rules < ValueRules::kVersion3 && is_identifier_field(field)) ||
      (rules < ValueRules::kVersion4 && has_hangul_syllable(std::string(field) + format_json(operand)));
  return was_looser ? TextMatch::kFolded : TextMatch::kCanonical;
}

Intervals find_denied_attributes(std::string_view field, const json::value& scalar, TextMatch match,
                                 ValueRules rules) {
  Intervals intervals = find_equal_attributes(field, scalar, match);
  // The release of version 1 rounded an integer beyond 64 bits to a double when it stored the wall.
  if (scalar.is_double() && std::abs(scalar.get_double()) >= 0x1p63) {
    const auto find_adjacent_number = [&](bool is_above) {
      return parse_bound(find_adjacent_double(scalar, is_above)).attributes.at(AttributeType::kNumber);
    };
    intervals.push_back({find_adjacent_number(false).end, find_adjacent_number(true).begin});
  }
  if (!scalar.is_string()) {
    return intervals;
  }
  for (const std::string& date : list_date_rewritings(scalar.get_string())) {
    intervals.push_back(find_same_spelling(Scalar(json::value(date))));
  }
  if (match == TextMatch::kCanonical && rules == ValueRules::kVersion4) {
    return intervals;
  }
  // A denied day hides whatever may mean a time in it.
  for (const ValueRules reading : {ValueRules::kVersion3, ValueRules::kVersion4}) {
    if (const auto time = parse_operand(field, scalar, match, reading).time; time && !time->is_ambiguous) {
      for (const AttributeType type :
           {AttributeType::kAmbiguousTime, AttributeType::kTimeInNumber, AttributeType::kTimeInNumericString,
            AttributeType::kTime, AttributeType::kVersion3Time}) {
        intervals.push_back(make_time_interval(type, *time));
      }
    }
  }
  return intervals;
}

}  // namespace driftless::legacy
