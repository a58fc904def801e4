#include "migration/value_rules/attribute_layout.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/json.h"
#include "common/types.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {
namespace {

constexpr char kSeparator = '\xFF';  // Never occurs in UTF-8, like the next.
constexpr char kEditMarker = '\xFE';
constexpr int kReplacementBit = 0x80;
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

}  // namespace

AttributeType classify_text(std::string_view folded) {
  if (resembles_date(folded)) {
    return AttributeType::kTextLikeDate;
  }
  return std::ranges::any_of(folded, absl::ascii_isdigit) ? AttributeType::kTextWithDigit
                                                          : AttributeType::kText;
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

std::string make_number_prefix(const Decimal& number) {
  return to_underlying(AttributeType::kNumber) + number.sort_key;
}

std::string make_number_prefix(const Decimal& number, NumberSource source) {
  return make_number_prefix(number) + to_underlying(source);
}

std::string make_unnormalized_prefix(const Scalar& scalar) {
  return to_underlying(AttributeType::kUnnormalizedText) + scalar.text + kSeparator;
}

std::string make_unnormalized_attribute(std::string_view field, const boost::json::value& value,
                                        const Scalar& scalar) {
  return make_unnormalized_prefix(scalar)
      .append(field)
      .append(1, kEditMarker)
      .append(value.is_string() ? std::string_view(value.get_string()) : scalar.text);
}

std::string make_time_prefix(AttributeType type, int64_t unix_seconds, std::string_view fraction) {
  std::string prefix{to_underlying(type)};
  for (int shift = 32; shift >= 0; shift -= 8) {
    prefix += static_cast<char>((unix_seconds + kBiasSeconds) >> shift);
  }
  return prefix.append(fraction) + '\0';
}

int64_t get_unix_seconds(std::string_view attribute) {
  int64_t biased_seconds = 0;
  for (const char byte : attribute.substr(1, 5)) {
    biased_seconds = biased_seconds << 8 | static_cast<uint8_t>(byte);
  }
  return biased_seconds - kBiasSeconds;
}

AttributeInterval make_time_interval(AttributeType type, const Timestamp& time) {
  const std::string prefix = make_time_prefix(type, time.unix_seconds, time.fraction);
  return time.period_seconds == 0
             ? make_prefix_interval(prefix)
             : AttributeInterval{prefix, make_time_prefix(type, time.unix_seconds + time.period_seconds, "")};
}

std::string_view get_field_name(std::string_view field) {
  const size_t separator = field.find(kSeparator);
  return separator + 1 == field.size() ? field.substr(0, separator) : field.substr(separator + 1);
}

}  // namespace driftless::legacy
