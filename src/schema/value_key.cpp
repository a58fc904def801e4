#include "schema/value_key.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <boost/json/value.hpp>
#include <cstring>
#include <initializer_list>

#include "common/types.h"
#include "schema/attribute_layout.h"
#include "schema/document_attributes.h"
#include "schema/field_type.h"

namespace driftless {
namespace {

using enum AttributeType;

// It precedes the key types, and never starts an encoded field.
constexpr char kDeclaredMarker = '\xFD';
constexpr size_t kHeaderBytes = 1 + sizeof(uint32_t);
// Beside kDay: only the spelling YYYY-MM-DD has that key, because any other has a kDateText.
constexpr uint32_t kSpellingBit = uint32_t{1} << 31;

constexpr uint32_t combine_types(std::initializer_list<AttributeType> types) {
  uint32_t bits = 0;
  for (const AttributeType type : types) {
    bits |= uint32_t{1} << (to_underlying(type) - to_underlying(kAmount));
  }
  return bits;
}

constexpr uint32_t kPlainNumberTypes = combine_types({kFourDigitNumber, kNumber, kNumberString});
constexpr uint32_t kAmountTypes = combine_types({kAmount, kPointAmount, kCommaAmount});
constexpr uint32_t kMonthTypes = combine_types({kMonth, kMonthFirstMonth, kYearFirstMonth});
constexpr uint32_t kOrderedDayTypes = combine_types({kDayFirstDay, kMonthFirstDay, kYearFirstDay});
constexpr uint32_t kUndeclaredTypes =
    kPlainNumberTypes | combine_types({kDay, kMonth, kText, kTextWithDigit});
// Instead of the plain numbers, whose other readings are the keys: only those of four digits.
constexpr uint32_t kYearBit = uint32_t{1} << 30;

// The following need cluster version 2, because an earlier release ignores them.
// A number has the key of the instant that it stands for.
constexpr uint32_t kUnixSecondsBit = uint32_t{1} << 29;
constexpr uint32_t kUnixMillisecondsBit = uint32_t{1} << 28;
// A string such as "12.345", which is no plain number, has the key of the number that it spells.
constexpr uint32_t kNumberTextBit = uint32_t{1} << 27;
constexpr uint32_t kFoldedOrderBit = uint32_t{1} << 26;

uint32_t select_version_2_bits(const FieldType& type) {
  if (const int64_t unit_nanoseconds = type.get_unit_nanoseconds(); unit_nanoseconds != 0) {
    return unit_nanoseconds == kNanosecondsPerSecond ? kUnixSecondsBit : kUnixMillisecondsBit;
  }
  const bool has_texts = type.get_kind() == FieldKind::kKeyword || type.get_kind() == FieldKind::kUndeclared;
  return has_texts ? kNumberTextBit | kFoldedOrderBit : 0;
}

// Returns the number whose shortest spelling is the text of a kTextWithDigit attribute.
std::optional<Decimal> read_number_text(std::string_view attribute) {
  constexpr size_t kMaxAttributeBytes = 20;  // Longer numbers are plain ones. See Scalar::is_plain_number().
  if (attribute.size() > kMaxAttributeBytes || absl::ascii_isalpha(attribute[1])) {
    return std::nullopt;
  }
  std::optional<Decimal> number = parse_json_number(get_attribute_text(attribute));
  return number && number->syntax == Decimal::Syntax::kCanonical ? std::move(number) : std::nullopt;
}

boost::json::value format_time_operand(const char* format, UnixNanoseconds time) {
  const absl::Duration duration =
      absl::Seconds(get_unix_seconds(time)) +
      absl::Nanoseconds(
          static_cast<int64_t>(time - UnixNanoseconds{get_unix_seconds(time)} * kNanosecondsPerSecond));
  return boost::json::value(absl::FormatTime(format, absl::UnixEpoch() + duration, absl::UTCTimeZone()));
}

uint32_t select_key_types(const FieldType& type) {
  switch (type.get_kind()) {
    case FieldKind::kUndeclared:
      return kUndeclaredTypes;
    case FieldKind::kKeyword:
      return kPlainNumberTypes | combine_types({kDay, kDateText, kText, kTextWithDigit}) | kSpellingBit;
    case FieldKind::kNumber:
      return kPlainNumberTypes |
             combine_types({kAmount, type.has_decimal_comma() ? kCommaAmount : kPointAmount});
    default:
      const std::optional<DateOrder> order = type.get_date_order();
      return combine_types({kDay, kMonth, get_date_type(order, false), get_date_type(order, true)}) |
             (type.get_unit_nanoseconds() != 0 ? kPlainNumberTypes
                                               : combine_types({kFourDigitNumber, kNumberString}) | kYearBit);
  }
}

}  // namespace

std::string encode_grouping(std::string_view name, const FieldType& type, ClusterVersion version) {
  const bool has_version_2_keys = version >= ClusterVersion::kRelease040 && !is_identifier_field(name);
  const uint32_t key_types = select_key_types(type) | (has_version_2_keys ? select_version_2_bits(type) : 0);
  std::string header;
  if (key_types != kUndeclaredTypes) {
    header.assign(kHeaderBytes, kDeclaredMarker);
    std::memcpy(&header[1], &key_types, sizeof(key_types));
  }
  return header + encode_field(name);
}

boost::json::value make_group_operand(const FieldType& type, const boost::json::value& value) {
  const Scalar scalar(value);
  // As an operand, four digits are a year.
  if (type.get_unit_nanoseconds() != 0 && scalar.read_year()) {
    const std::optional<Date> date = type.read_date(scalar);
    return date ? format_time_operand("%Y-%m-%dT%H:%M:%E*SZ", date->begin) : value;
  }
  // In an undeclared field, an operand that may be a code, such as 31.03.2024, equals only its own spelling.
  const std::optional<Date> date =
      type.get_kind() == FieldKind::kUndeclared && !scalar.number ? parse_date(scalar.folded) : std::nullopt;
  if (!date || date->end - date->begin == 1) {
    return value;
  }
  return format_time_operand(date->is_partial ? "%B %E4Y" : "%E4Y-%m-%d", date->begin);
}

Grouping::Grouping(std::string_view encoded) : field_(encoded), key_types_(kUndeclaredTypes) {
  if (encoded.size() > kHeaderBytes && encoded.front() == kDeclaredMarker) {
    std::memcpy(&key_types_, &encoded[1], sizeof(key_types_));
    field_.remove_prefix(kHeaderBytes);
  }
}

bool Grouping::sorts_by_folded_text() const {
  return (key_types_ & kFoldedOrderBit) != 0;
}

std::optional<std::string> Grouping::make_value_key(std::string_view attribute) const {
  attribute.remove_prefix(attribute.front() == kDocumentIdPrefix ? 1 : 0);
  if (attribute.front() == kStoredDocumentPrefix) {
    return std::nullopt;
  }
  const auto type = static_cast<AttributeType>(attribute.front());
  const uint32_t type_bit = combine_types({type});
  if ((key_types_ & type_bit) == 0) {
    return std::nullopt;
  }
  if ((type_bit & (kPlainNumberTypes | kAmountTypes)) != 0) {
    const Decimal number = read_sort_key(attribute.substr(1));
    if ((key_types_ & (kUnixSecondsBit | kUnixMillisecondsBit)) != 0) {
      const int64_t unit_nanoseconds =
          kNanosecondsPerSecond / ((key_types_ & kUnixSecondsBit) != 0 ? 1 : 1000);
      const std::optional<UnixNanoseconds> time = scale_decimal(number, unit_nanoseconds);
      return time ? std::optional(make_date_attribute(kDay, *time)) : std::nullopt;
    }
    return (key_types_ & kYearBit) != 0 && format_decimal(number).size() != 4
               ? std::nullopt
               : std::optional(make_number_attribute(kNumber, number));
  }
  if (type == kDay || (type_bit & (kOrderedDayTypes | kMonthTypes)) != 0) {
    std::string key =
        make_date_attribute((type_bit & kMonthTypes) != 0 ? kMonth : kDay, get_attribute_time(attribute));
    const bool is_iso_day = key == attribute && get_attribute_time(attribute) % kNanosecondsPerSecond == 0;
    return (key_types_ & kSpellingBit) != 0 && !is_iso_day ? std::nullopt : std::optional(std::move(key));
  }
  if (type == kTextWithDigit && (key_types_ & kNumberTextBit) != 0) {
    if (const std::optional<Decimal> number = read_number_text(attribute)) {
      return make_number_attribute(kNumber, *number);
    }
  }
  return std::string(attribute);
}

std::optional<std::string> find_key_string(std::string_view value_key) {
  if (value_key.front() < to_underlying(kDateText)) {
    return std::nullopt;
  }
  std::string text = get_attribute_text(value_key);
  return text == "true" || text == "false" ? std::nullopt : std::optional(std::move(text));
}

}  // namespace driftless
