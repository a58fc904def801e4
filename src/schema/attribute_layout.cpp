#include "schema/attribute_layout.h"

#include <absl/strings/ascii.h>
#include <absl/time/civil_time.h>
#include <utf8proc.h>

#include <algorithm>

#include "common/json.h"
#include "common/types.h"
#include "common/unicode.h"

namespace driftless {
namespace {

constexpr char kSeparator = '\xFF';  // Never occurs in UTF-8, like the next.
constexpr char kEditMarker = '\xFE';
constexpr int kReplacementBit = 0x80;
constexpr size_t kSecondsBytes = 5;
constexpr size_t kNanosecondsBytes = 4;
constexpr int64_t kBiasSeconds = int64_t{1} << 37;  // Exceeds the time from the year 0 to 1970.

// Returns the edits that turn key into text, or nothing unless they are shorter than text. Each is an offset
// in text and an ASCII character, which is inserted there or, with kReplacementBit, replaces one of the key.
std::optional<std::string> encode_edits(std::string_view key, std::string_view text) {
  std::string edits{kEditMarker};
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (key.starts_with(character)) {
      key.remove_prefix(1);
      continue;
    }
    if (offset > UINT8_MAX || !absl::ascii_isascii(character)) {
      return std::nullopt;
    }
    const bool is_replacement = key.starts_with(' ') || key.starts_with(absl::ascii_tolower(character));
    key.remove_prefix(is_replacement ? 1 : 0);
    edits += {static_cast<char>(offset),
              static_cast<char>(is_replacement ? character | kReplacementBit : character)};
  }
  return key.empty() && edits.size() < text.size() ? std::optional(edits) : std::nullopt;
}

void append_big_endian(std::string& bytes, int64_t value, size_t byte_count) {
  while (byte_count-- > 0) {
    bytes += static_cast<char>(value >> (8 * byte_count));
  }
}

int64_t read_big_endian(std::string_view bytes) {
  int64_t value = 0;
  for (const char byte : bytes) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

bool is_four_digit_integer(const Decimal& number) {
  static const Decimal min_number = parse_decimal("1000").value_or(Decimal());
  static const Decimal max_number = parse_decimal("9999").value_or(Decimal());
  // A sort key has two digits in each byte, so that of 1000.5 is longer.
  return number.sort_key >= min_number.sort_key && number.sort_key.size() <= max_number.sort_key.size() &&
         number.sort_key <= max_number.sort_key;
}

bool is_iso_day(const Scalar& value) {
  const std::string& text = value.text;
  return text.size() == std::string_view("2024-03-01").size() && text[4] == '-' && text[7] == '-' &&
         std::ranges::count_if(text, absl::ascii_isdigit) == 8;
}

}  // namespace

AttributeType get_date_type(std::optional<DateOrder> order, bool is_month) {
  using enum AttributeType;
  if (order == DateOrder::kMonthDayYear) {
    return is_month ? kMonthFirstMonth : kMonthFirstDay;
  }
  if (order == DateOrder::kYearMonthDay) {
    return is_month ? kYearFirstMonth : kYearFirstDay;
  }
  return is_month ? kMonth : order ? kDayFirstDay : kDay;
}

AttributeType classify_text(std::string_view folded) {
  while (!folded.empty()) {
    if (absl::ascii_isdigit(folded.front())) {
      return AttributeType::kTextWithDigit;
    }
    if (absl::ascii_isascii(folded.front())) {
      folded.remove_prefix(1);
    } else if (utf8proc_category(consume_code_point(folded)) == UTF8PROC_CATEGORY_ND) {
      return AttributeType::kTextWithDigit;
    }
  }
  return AttributeType::kText;
}

AttributeType classify_json_number(const Decimal& number) {
  return is_four_digit_integer(number) ? AttributeType::kFourDigitNumber : AttributeType::kNumber;
}

std::string make_spelling_attribute(const Scalar& value, const std::optional<Date>& date) {
  if (value.number && value.is_plain_number()) {
    return make_number_attribute(
        value.is_json_number ? classify_json_number(*value.number) : AttributeType::kNumberString,
        *value.number);
  }
  if (date && is_iso_day(value)) {
    return make_date_attribute(AttributeType::kDay, date->begin);
  }
  const AttributeType type = date ? AttributeType::kDateText : classify_text(value.folded);
  return append_text_key({to_underlying(type)}, value.folded, value.text);
}

std::string append_text_key(std::string prefix, std::string_view folded, std::string_view text) {
  const std::string key = remove_punctuation(folded);
  prefix.append(key).append(1, kSeparator);
  if (text != key) {
    // A field's name stays readable in place.
    const std::optional<std::string> edits =
        prefix.size() > key.size() + 1 ? encode_edits(key, text) : std::nullopt;
    prefix.append(edits ? *edits : text);
  }
  return prefix;
}

AttributeInterval make_point_interval(const std::string& attribute) {
  return {attribute, attribute + '\0'};
}

AttributeInterval make_prefix_interval(const std::string& prefix) {
  return {prefix, prefix + kSeparator};
}

AttributeInterval make_text_interval(std::string prefix, std::string_view folded, std::string_view text,
                                     TextMatch match) {
  if (match == TextMatch::kFolded) {
    return make_prefix_interval(append_text_key(std::move(prefix), folded, ""));
  }
  return make_point_interval(append_text_key(std::move(prefix), folded, text));
}

AttributeInterval find_all_attributes(AttributeType type) {
  return make_prefix_interval({to_underlying(type)});
}

std::string make_number_attribute(AttributeType type, const Decimal& number) {
  return to_underlying(type) + number.sort_key;
}

std::string make_date_attribute(AttributeType type, UnixNanoseconds time) {
  std::string attribute = make_long_date_attribute(type, time);
  attribute.resize(attribute.size() - (time % kNanosecondsPerSecond == 0 ? kNanosecondsBytes : 0));
  return attribute;
}

std::string make_long_date_attribute(AttributeType type, UnixNanoseconds time) {
  const int64_t seconds = get_unix_seconds(time);
  std::string attribute{to_underlying(type)};
  append_big_endian(attribute, seconds + kBiasSeconds, kSecondsBytes);
  append_big_endian(attribute, static_cast<int64_t>(time - UnixNanoseconds{seconds} * kNanosecondsPerSecond),
                    kNanosecondsBytes);
  return attribute;
}

UnixNanoseconds get_attribute_time(std::string_view attribute) {
  const UnixNanoseconds seconds = read_big_endian(attribute.substr(1, kSecondsBytes)) - kBiasSeconds;
  return seconds * kNanosecondsPerSecond + read_big_endian(attribute.substr(1 + kSecondsBytes));
}

boost::json::value decode_attribute(std::string_view attribute) {
  using enum AttributeType;
  const auto type = static_cast<AttributeType>(attribute.front());
  if (type >= kDateText) {
    return boost::json::value(get_attribute_text(attribute));
  }
  if (type < kDay || type >= kNumberText) {
    const std::string digits = format_decimal(read_sort_key(attribute.substr(1)));
    return type == kNumberString || type == kFourDigitString
               ? boost::json::value(digits)
               : parse_json(digits).value_or(boost::json::value());
  }
  const absl::CivilSecond time = absl::CivilSecond() + get_unix_seconds(get_attribute_time(attribute));
  return boost::json::value(type >= kMonth ? absl::FormatCivilTime(absl::CivilMonth(time))
                                           : absl::FormatCivilTime(absl::CivilDay(time)));
}

std::string_view get_field_name(std::string_view field) {
  const size_t separator = field.find(kSeparator);
  return separator + 1 == field.size() ? field.substr(0, separator) : field.substr(separator + 1);
}

std::string get_attribute_text(std::string_view attribute) {
  const std::string_view spelling = get_field_name(attribute.substr(1));
  if (!spelling.starts_with(kEditMarker)) {
    return std::string(spelling);
  }
  std::string text(attribute.substr(1, attribute.find(kSeparator) - 1));
  for (size_t index = 1; index + 1 < spelling.size(); index += 2) {
    const char edit = spelling[index + 1];
    text.replace(static_cast<uint8_t>(spelling[index]), (edit & kReplacementBit) != 0 ? 1 : 0, 1,
                 static_cast<char>(edit & (kReplacementBit - 1)));
  }
  return text;
}

}  // namespace driftless
