#include "schema/sort_key.h"

#include <boost/json/value.hpp>

#include "common/types.h"
#include "schema/attribute_layout.h"

namespace driftless {
namespace {

std::optional<std::string> make_ascending_key(const FieldType& type, const Grouping& grouping,
                                              std::string_view value_key) {
  using enum AttributeType;
  const auto key_type = static_cast<AttributeType>(value_key.front());
  if (key_type == kNumber && type.get_kind() == FieldKind::kDate) {
    const std::optional<Date> date = type.read_date(Scalar(decode_attribute(value_key)));
    return date ? std::optional('1' + make_long_date_attribute(kDay, date->begin)) : std::nullopt;
  }
  if (key_type == kDay || key_type == kMonth) {
    return '1' + make_long_date_attribute(kDay, get_attribute_time(value_key));
  }
  std::string key(value_key);
  key.front() = key_type == kNumber ? '0' : '2';
  // The byte after the folded text would put "acme" behind "acme inc".
  if (const size_t separator = key.find('\xFF'); key_type != kNumber && separator != std::string::npos) {
    key[separator] = '\0';
    key.resize(grouping.sorts_by_folded_text() ? separator + 1 : key.size());
  }
  return key;
}

}  // namespace

std::string make_sort_key(const FieldType& type, const Grouping& grouping, std::string_view value_key,
                          bool is_descending) {
  const std::optional<std::string> ascending_key = make_ascending_key(type, grouping, value_key);
  if (!ascending_key) {
    return std::string(kMissingSortKey);
  }
  std::string key(1, '\0');
  const auto append_byte = [&](char byte) { key += static_cast<char>(is_descending ? ~byte : byte); };
  // Two zero bytes end the key, so a zero byte within it is followed by 1.
  for (const char byte : *ascending_key) {
    append_byte(byte);
    if (byte == '\0') {
      append_byte(1);
    }
  }
  append_byte(0);
  append_byte(0);
  return key;
}

}  // namespace driftless
