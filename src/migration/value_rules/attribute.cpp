#include "migration/value_rules/attribute.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/json.h"
#include "common/types.h"
#include "migration/value_rules/attribute_layout.h"
#include "migration/value_rules/date_order.h"
#include "migration/value_rules/document_attributes.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {
namespace {

namespace json = boost::json;

bool is_text_attribute(std::string_view attribute) {
  return attribute.front() >= to_underlying(AttributeType::kText);
}

AttributeType get_time_type(const Scalar& scalar) {
  if (scalar.number) {
    return scalar.is_number ? AttributeType::kTimeInNumber : AttributeType::kTimeInNumericString;
  }
  return scalar.has_unambiguous_time() ? AttributeType::kTime : AttributeType::kAmbiguousTime;
}

// Appends the attributes by which scalar is ordered and grouped.
void append_typed_attributes(std::vector<std::string>& attributes, const Scalar& scalar) {
  const auto append_attribute = [&](std::string prefix, bool has_text_key) {
    attributes.push_back(has_text_key ? append_text_key(std::move(prefix), scalar.folded, scalar.text)
                                      : std::move(prefix));
  };
  if (scalar.number) {
    const NumberSource source = scalar.get_number_source();
    append_attribute(make_number_prefix(*scalar.number, source), source > NumberSource::kCanonicalString);
  }
  if (const std::optional<Timestamp>& time = scalar.time) {
    append_attribute(make_time_prefix(get_time_type(scalar), time->unix_seconds, time->fraction),
                     time->is_ambiguous);
    if (!time->is_ambiguous && !scalar.is_iso_day()) {
      attributes.back() += kOtherTimeSpelling;
    }
  } else if (!scalar.number) {
    append_attribute({to_underlying(classify_text(scalar.folded))}, true);
  } else if (const auto resemblance = find_date_resemblance(scalar.folded, scalar.is_number)) {
    attributes.push_back(make_number_like_date_attribute(*resemblance, attributes.back()));
  }
}

// Appends the attributes that tell how earlier rules read value, if that differs from scalar.
void append_earlier_readings(std::vector<std::string>& attributes, const json::value& value,
                             const Scalar& scalar) {
  const auto read_value = [&](ValueRules rules) { return Scalar(value, /*is_identifier=*/false, rules); };
  const bool is_text = !scalar.number && !scalar.time;
  // Version 1 rounds a time to a double, which holds microseconds.
  const bool was_rounded = scalar.time && scalar.time->fraction.size() > 6;
  if (!was_rounded &&
      scalar.has_same_reading(read_value(is_text ? ValueRules::kVersion3 : ValueRules::kVersion1))) {
    return;
  }
  ValueRules first_rules = ValueRules::kVersion4;
  if (const Scalar earlier = read_value(ValueRules::kVersion3); scalar.has_same_reading(earlier)) {
    first_rules = scalar.has_same_reading(read_value(ValueRules::kVersion2)) ? ValueRules::kVersion2
                                                                             : ValueRules::kVersion3;
  } else if (const std::optional<Timestamp>& time = earlier.time) {
    attributes.push_back(make_time_prefix(AttributeType::kVersion3Time, time->unix_seconds, time->fraction));
  }
  attributes.push_back({to_underlying(AttributeType::kFirstRulesVersion), static_cast<char>(first_rules)});
}

// field is the NFC form of name.
void append_attributes(std::vector<std::string>& attributes, std::string_view field, std::string_view name,
                       const json::value& value) {
  const Scalar scalar(value, is_identifier_field(field));
  append_typed_attributes(attributes, scalar);
  const bool is_text_like_date = attributes.back().front() == to_underlying(AttributeType::kTextLikeDate);
  // A lookup derives the other spellings from the digits of its operand.
  const bool needs_spelling =
      scalar.number ? !scalar.is_number && (scalar.get_number_source() != NumberSource::kCanonicalString ||
                                            scalar.text.starts_with('-'))
                    : scalar.time && !scalar.is_iso_day();
  if (needs_spelling) {
    attributes.push_back(
        append_text_key({to_underlying(AttributeType::kSpelling)}, scalar.folded, scalar.text));
  }
  if (needs_spelling || is_text_like_date) {
    append_earlier_readings(attributes, value, scalar);
  }
  if (field != name || (value.is_string() && value.get_string() != scalar.text)) {
    attributes.push_back(make_unnormalized_attribute(name, value, scalar));
  }
}

// True for 7 and "7", and for two spellings of one instant. Every lookup that finds the second of such a pair
// also finds the first, or the value's kSpelling attribute.
bool is_same_value(const std::string& first, const std::string& second) {
  if (first == second || first.front() != second.front() || is_text_attribute(first)) {
    return first == second;
  }
  return make_value_key(second) == first;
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
    for (const json::value& element : view_elements(object->get_object().begin()[index].value())) {
      if (!element.is_null()) {
        append_attributes(fields.back().attributes, get_field_name(field), name, element);
      }
    }
  }
  std::erase_if(fields, [](const FieldAttributes& field) { return field.attributes.empty(); });
  for (auto& [field, attributes] : fields) {
    std::ranges::sort(attributes);
    attributes.erase(std::unique(attributes.begin(), attributes.end(), is_same_value), attributes.end());
  }
  return fields;
}

std::string encode_field(std::string_view name) {
  return append_text_key("", fold_text(name), normalize_text(name));
}

std::optional<std::string> make_value_key(std::string_view attribute) {
  attribute.remove_prefix(attribute.front() == kDocumentIdPrefix ? 1 : 0);
  const auto type = static_cast<AttributeType>(attribute.front());
  if (type != AttributeType::kNumber && type != AttributeType::kTime &&
      type != AttributeType::kAmbiguousTime && !is_text_attribute(attribute)) {
    return std::nullopt;
  }
  std::string key(attribute);
  if (type == AttributeType::kNumber && key.back() == to_underlying(NumberSource::kCanonicalString)) {
    key.back() = to_underlying(NumberSource::kNumber);
  } else if (type == AttributeType::kTime && key.back() == kOtherTimeSpelling) {
    key.pop_back();
  }
  return key;
}

AttributeInterval find_equal_fields(std::string_view name, TextMatch match) {
  return make_text_interval("", fold_text(name), normalize_text(name), match);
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

std::string make_number_like_date_attribute(DateResemblance resemblance, std::string_view number_attribute) {
  return std::string{to_underlying(AttributeType::kNumberLikeDate), to_underlying(resemblance)}.append(
      number_attribute);
}

AttributeInterval find_equal_numbers(const std::string& attribute) {
  switch (static_cast<AttributeType>(attribute.front())) {
    case AttributeType::kNumberLikeDate:
      return make_point_interval(attribute.substr(2));
    case AttributeType::kTimeInNumber:
    case AttributeType::kTimeInNumericString: {
      const absl::CivilSecond time = absl::CivilSecond() + get_unix_seconds(attribute);
      AttributeInterval numbers =
          make_prefix_interval(make_number_attribute((time.year() * 100 + time.month()) * 100 + time.day()));
      const bool is_json_number = attribute.front() == to_underlying(AttributeType::kTimeInNumber);
      (is_json_number ? numbers.end : numbers.begin) =
          numbers.begin + to_underlying(NumberSource::kCanonicalString);
      return numbers;
    }
    default:
      return make_point_interval(attribute);
  }
}

json::value find_adjacent_double(const json::value& scalar, bool is_above) {
  constexpr double kMaxDouble = std::numeric_limits<double>::max();
  return std::nextafter(std::strtod(Scalar(scalar).folded.c_str(), nullptr),
                        is_above ? kMaxDouble : -kMaxDouble);
}

Bound parse_bound(const json::value& scalar, ValueRules rules) {
  Scalar operand(scalar, /*is_identifier=*/false, rules);
  Bound bound;
  if (operand.number) {
    bound.attributes[AttributeType::kNumber] = make_prefix_interval(make_number_prefix(*operand.number));
    bound.year_factor = find_year_factor(operand.folded);
    bound.has_leading_zero = operand.folded.starts_with('0');
  }
  bound.year = operand.read_year();
  if (bound.year) {
    operand.time = make_year_timestamp(*bound.year);
  }
  if (operand.time) {
    bound.attributes[AttributeType::kTime] = make_time_interval(AttributeType::kTime, *operand.time);
  }
  return bound;
}

}  // namespace driftless::legacy
