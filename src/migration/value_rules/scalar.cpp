#include "migration/value_rules/scalar.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/json.h"
#include "migration/value_rules/early_timestamp.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {

Scalar::Scalar(const boost::json::value& value, bool is_identifier, ValueRules rules)
    : is_number(is_json_number(value)),
      text(!value.is_string() ? format_json(value)
           : is_identifier    ? std::string(value.get_string())
                              : normalize_text(value.get_string(), rules)),
      folded(fold_text(text, rules)),
      number(parse_decimal(folded)) {
  // Of the numbers, only those like 20240301 are dates too.
  if (!number || (folded.size() == 8 && (folded.starts_with("19") || folded.starts_with("20")))) {
    time = rules == ValueRules::kVersion1   ? parse_version_1_timestamp(folded)
           : rules == ValueRules::kVersion2 ? parse_version_2_timestamp(folded)
                                            : parse_timestamp(folded, rules);
  }
  if (time && is_identifier) {
    time->is_ambiguous = true;
  }
}

NumberSource Scalar::get_number_source() const {
  DRIFTLESS_CHECK(number.has_value());
  if (is_number) {
    return NumberSource::kNumber;
  }
  if (number->syntax == Decimal::Syntax::kOther) {
    return NumberSource::kOtherString;
  }
  if (text != folded && !parse_decimal(text)) {
    return NumberSource::kJsonStringIfFolded;
  }
  return number->syntax == Decimal::Syntax::kCanonical ? NumberSource::kCanonicalString
                                                       : NumberSource::kJsonString;
}

std::optional<int> Scalar::read_year() const {
  return folded.size() == 4 && std::ranges::all_of(folded, absl::ascii_isdigit)
             ? std::optional(std::stoi(folded))
             : std::nullopt;
}

bool Scalar::is_iso_day() const {
  return has_unambiguous_time() && text.size() == std::string_view("2024-03-01").size() && text[4] == '-' &&
         text[7] == '-' && text == folded;
}

bool Scalar::has_same_reading(const Scalar& other) const {
  if (number || other.number) {
    return number && other.number;
  }
  return time && other.time ? time->unix_seconds == other.time->unix_seconds : !time && !other.time;
}

}  // namespace driftless::legacy
