#include "schema/value_key.h"

#include <cstring>
#include <initializer_list>

#include "common/types.h"
#include "schema/attribute_layout.h"
#include "schema/document_attributes.h"
#include "schema/field_type.h"

namespace driftless {
namespace {

using enum AttributeType;

// It precedes the key types of a declared field, and never starts an encoded field.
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

uint32_t select_key_types(const FieldType& type) {
  switch (type.get_kind()) {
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

std::string encode_grouping(std::string_view name, const FieldType& type) {
  std::string header;
  if (type.get_kind() != FieldKind::kUndeclared) {
    const uint32_t key_types = select_key_types(type);
    header.assign(kHeaderBytes, kDeclaredMarker);
    std::memcpy(&header[1], &key_types, sizeof(key_types));
  }
  return header + encode_field(name);
}

Grouping::Grouping(std::string_view encoded) : field_(encoded), key_types_(kUndeclaredTypes) {
  if (encoded.size() > kHeaderBytes && encoded.front() == kDeclaredMarker) {
    std::memcpy(&key_types_, &encoded[1], sizeof(key_types_));
    field_.remove_prefix(kHeaderBytes);
  }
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
