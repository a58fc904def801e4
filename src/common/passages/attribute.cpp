// The layouts, in which everything that a comparison may treat as equal is adjacent:
//
//   text key  folded text without punctuation, 0xFF, the NFC text or its edits, unless it equals the former
//   field     text key
//   text      AttributeType, text key
//   number    AttributeType, sort key of the decimal, NumberSource, a text key unless the source implies the
//   spelling time      AttributeType, 5 bytes of seconds, fraction digits, 0, a text key if the spelling is
//   ambiguous
#include "common/passages/attribute.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/hash.h"
#include "common/json.h"
#include "common/passages/date_order.h"
#include "common/passages/decimal.h"
#include "common/passages/unicode.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr char kSeparator = '\xFF';  // Never occurs in UTF-8, like the next.
constexpr char kEditMarker = '\xFE';
constexpr int kReplacementBit = 0x80;

// A number equals each string that spells it in JSON, but two strings compare as text: "1.10" is not "1.1".
enum NumberSource : char { kNumber = 1, kCanonicalString, kJsonString, kJsonStringIfFolded, kOtherString };

// A JSON scalar and what its text spells.
struct Scalar {
  // An identifier has an order if it spells a time, but equals only the same bytes.
  explicit Scalar(const json::value& value, bool is_identifier = false)
      : is_number(is_json_number(value)),
        text(!value.is_string() ? format_json(value)
             : is_identifier    ? std::string(value.get_string())
                                : normalize_text(value.get_string())),
        folded(fold_text(text)),
        number(parse_decimal(folded)) {
    // Of the numbers, only those like 20240301 are dates too.
    if (!number || (folded.size() == 8 && (folded.starts_with("19") || folded.starts_with("20")))) {
      time = parse_timestamp(folded);
    }
    if (time && is_identifier) {
      time->is_ambiguous = true;
    }
  }

  AttributeType get_time_type() const {
    if (!number) {
      return AttributeType::kTime;
    }
    return is_number ? AttributeType::kTimeInNumber : AttributeType::kTimeInNumericString;
  }

  AttributeType get_text_type() const {
    if (resembles_date(folded)) {
      return AttributeType::kTextLikeDate;
    }
    return std::ranges::any_of(folded, absl::ascii_isdigit) ? AttributeType::kTextWithDigit
                                                            : AttributeType::kText;
  }

  bool is_number;
  std::string text;
  std::string folded;
  std::optional<Decimal> number;
  std::optional<Timestamp> time;
};

bool is_text_attribute(std::string_view attribute) {
  return attribute.front() >= to_underlying(AttributeType::kText);
}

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

// Requires that no attribute continues prefix with 0xFF.
AttributeInterval make_prefix_interval(const std::string& prefix) {
  return {prefix, prefix + kSeparator};
}

AttributeInterval make_text_interval(std::string prefix, std::string_view folded, std::string_view text,
                                     TextMatch match) {
  if (match == TextMatch::kFolded) {
    return make_prefix_interval(append_text_key(std::move(prefix), folded, ""));
  }
  const std::string attribute = append_text_key(std::move(prefix), folded, text);
  return {attribute, attribute + '\0'};
}

std::string make_number_prefix(const Decimal& number) {
  return to_underlying(AttributeType::kNumber) + number.sort_key;
}

std::string make_time_prefix(AttributeType type, int64_t unix_seconds, std::string_view fraction) {
  constexpr int64_t kBiasSeconds = int64_t{1} << 37;  // Exceeds the time from the year 0 to 1970.
  std::string prefix{to_underlying(type)};
  for (int shift = 32; shift >= 0; shift -= 8) {
    prefix += static_cast<char>((unix_seconds + kBiasSeconds) >> shift);
  }
  return prefix.append(fraction) + '\0';
}

AttributeInterval make_time_interval(AttributeType type, const Timestamp& time) {
  const std::string prefix = make_time_prefix(type, time.unix_seconds, time.fraction);
  return time.period_seconds == 0
             ? make_prefix_interval(prefix)
             : AttributeInterval{prefix, make_time_prefix(type, time.unix_seconds + time.period_seconds, "")};
}

NumberSource get_number_source(const Scalar& scalar) {
  if (scalar.is_number) {
    return kNumber;
  }
  if (scalar.number->syntax == Decimal::Syntax::kOther) {
    return kOtherString;
  }
  if (scalar.text != scalar.folded && !parse_decimal(scalar.text)) {
    return kJsonStringIfFolded;
  }
  return scalar.number->syntax == Decimal::Syntax::kCanonical ? kCanonicalString : kJsonString;
}

void append_attributes(std::vector<std::string>& attributes, const Scalar& scalar) {
  const auto append_attribute = [&](std::string prefix, bool has_text_key) {
    attributes.push_back(has_text_key ? append_text_key(std::move(prefix), scalar.folded, scalar.text)
                                      : std::move(prefix));
  };
  if (scalar.number) {
    const char source = get_number_source(scalar);
    append_attribute(make_number_prefix(*scalar.number) + source, source > kCanonicalString);
  }
  if (scalar.time) {
    append_attribute(
        make_time_prefix(scalar.get_time_type(), scalar.time->unix_seconds, scalar.time->fraction),
        scalar.time->is_ambiguous);
  }
  if (!scalar.number && !scalar.time) {
    append_attribute({to_underlying(scalar.get_text_type())}, true);
  }
}

std::vector<AttributeInterval> find_equal_numbers(const Scalar& scalar, TextMatch match) {
  const auto make_prefix = [&](char source) { return make_number_prefix(*scalar.number) + source; };
  const auto find_same_text = [&](NumberSource source) {
    return make_text_interval(make_prefix(source), scalar.folded, scalar.text, match);
  };
  const NumberSource source = get_number_source(scalar);
  const NumberSource first_textual_source = match == TextMatch::kFolded ? kOtherString : kJsonStringIfFolded;
  if (source == kNumber) {
    return {{make_prefix(kNumber), make_prefix(first_textual_source)}};
  }
  if (source >= first_textual_source) {
    return {find_same_text(source)};
  }
  const bool is_canonical = scalar.number->syntax == Decimal::Syntax::kCanonical;
  return {{make_prefix(kNumber), make_prefix(is_canonical ? kJsonString : kCanonicalString)},
          find_same_text(kJsonString),
          find_same_text(kJsonStringIfFolded)};
}

struct EncodedMember {
  std::string field;  // From encode_field().
  size_t index = 0;   // In the JSON object.
  std::string name;
};

// Returns the members of object, sorted by field. The result is valid until the next call on this thread.
// Consecutive rows nearly always have the same names, so it is computed only when they change.
std::span<const EncodedMember> encode_members(const json::object& object) {
  thread_local std::vector<EncodedMember> members;
  const auto is_unchanged = [&](const EncodedMember& member) {
    return std::string_view(object.begin()[member.index].key()) == member.name;
  };
  if (members.size() != object.size() || !std::ranges::all_of(members, is_unchanged)) {
    members.clear();
    for (const json::key_value_pair& member : object) {
      members.push_back({encode_field(member.key()), members.size(), member.key()});
    }
    std::ranges::sort(members, {}, &EncodedMember::field);
  }
  return members;
}

}  // namespace

std::vector<FieldAttributes> extract_attributes(std::string_view metadata) {
  if (metadata.empty()) {
    return {};
  }
  std::array<unsigned char, 2048> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const auto object = parse_json(metadata, &memory);
  DRIFTLESS_CHECK(object && object->is_object());
  std::vector<FieldAttributes> fields;
  fields.reserve(object->get_object().size());
  for (const auto& [field, index, name] : encode_members(object->get_object())) {
    if (fields.empty() || fields.back().field != field) {
      fields.push_back({field});
    }
    const bool is_identifier = is_identifier_field(get_field_name(fields.back().field));
    for (const json::value& element : view_elements(object->get_object().begin()[index].value())) {
      if (!element.is_null()) {
        append_attributes(fields.back().attributes, Scalar(element, is_identifier));
      }
    }
  }
  std::erase_if(fields, [](const FieldAttributes& field) { return field.attributes.empty(); });
  for (auto& [field, attributes] : fields) {
    std::ranges::sort(attributes);
    attributes.erase(std::unique(attributes.begin(), attributes.end()), attributes.end());
  }
  return fields;
}

std::string encode_field(std::string_view name) {
  return append_text_key("", fold_text(name), normalize_text(name));
}

std::optional<std::string> make_value_key(std::string_view attribute) {
  const auto type = static_cast<AttributeType>(attribute.front());
  if (type == AttributeType::kTimeInNumber || type == AttributeType::kTimeInNumericString) {
    return std::nullopt;  // The value's kNumber attribute stands for it.
  }
  std::string key(attribute);
  if (type == AttributeType::kNumber && key.back() == kCanonicalString) {
    key.back() = kNumber;
  }
  return key;
}

std::optional<std::string> find_key_string(std::string_view value_key) {
  if (!is_text_attribute(value_key)) {
    return std::nullopt;
  }
  std::string text = get_attribute_text(value_key);
  return text == "true" || text == "false" ? std::nullopt : std::optional(std::move(text));
}

uint64_t hash_attribute(std::string_view attribute) {
  if (is_text_attribute(attribute)) {
    return hash_bytes(attribute);  // It is its own key.
  }
  const std::optional<std::string> key = make_value_key(attribute);
  return key ? hash_bytes(*key) : 0;
}

AttributeInterval find_equal_fields(std::string_view name, TextMatch match) {
  return make_text_interval("", fold_text(name), normalize_text(name), match);
}

std::vector<AttributeInterval> find_equal_attributes(std::string_view field, const json::value& scalar,
                                                     TextMatch match) {
  const bool is_identifier = match == TextMatch::kCanonical && is_identifier_field(field);
  Scalar operand(scalar, is_identifier);
  operand.is_number &= !is_identifier;  // The number 7 names the ID "7", and not also "7.0".
  if (operand.number) {
    return find_equal_numbers(operand, match);
  }
  if (operand.time && !operand.time->is_ambiguous) {
    return {make_time_interval(AttributeType::kTimeInNumber, *operand.time),
            make_time_interval(AttributeType::kTimeInNumericString, *operand.time),
            make_time_interval(AttributeType::kTime, *operand.time)};
  }
  const auto find_same_text = [&](std::string prefix) {
    return make_text_interval(std::move(prefix), operand.folded, operand.text, match);
  };
  if (operand.time) {
    return {find_same_text(make_time_attribute(*operand.time))};
  }
  const AttributeType type = operand.get_text_type();
  if (match == TextMatch::kCanonical || type == AttributeType::kText) {
    return {find_same_text({to_underlying(type)})};
  }
  // Punctuation, which a folded comparison ignores, can decide between these types.
  return {find_same_text({to_underlying(AttributeType::kTextWithDigit)}),
          find_same_text({to_underlying(AttributeType::kTextLikeDate)})};
}

AttributeInterval find_all_attributes(AttributeType type) {
  return make_prefix_interval({to_underlying(type)});
}

std::string make_number_attribute(int64_t number) {
  return make_number_prefix(parse_decimal(std::to_string(number)).value_or(Decimal()));
}

std::string make_time_attribute(const Timestamp& time) {
  return make_time_prefix(AttributeType::kTime, time.unix_seconds, time.fraction);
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

Bound parse_bound(const json::value& scalar) {
  Scalar operand(scalar);
  Bound bound;
  if (operand.number) {
    bound.attributes[AttributeType::kNumber] = make_prefix_interval(make_number_prefix(*operand.number));
  }
  if (operand.folded.size() == 4 && std::ranges::all_of(operand.folded, absl::ascii_isdigit)) {
    operand.time = make_year_timestamp(bound.year.emplace(std::stoi(operand.folded)));
  }
  if (operand.time) {
    bound.attributes[AttributeType::kTime] = make_time_interval(AttributeType::kTime, *operand.time);
  }
  return bound;
}

}  // namespace driftless
