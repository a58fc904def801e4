// The one meaning of a metadata value, for the index, filters and walls: a byte string, called an attribute.
// Every comparison is a test of whether an attribute lies in an interval, by unsigned bytes. Attributes are
// never stored.
#pragma once

#include <boost/json/fwd.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "migration/value_rules/timestamp.h"

namespace driftless::legacy {

// The byte strings from begin up to, and without, end.
struct AttributeInterval {
  std::string begin;
  std::string end;

  bool contains(std::string_view attribute) const { return begin <= attribute && attribute < end; }
  auto operator<=>(const AttributeInterval&) const = default;
};

// The values of one metadata field. A list gives the attributes of its elements, and null gives none.
struct FieldAttributes {
  std::string field;                    // From encode_field().
  std::vector<std::string> attributes;  // Sorted, distinct and not empty.

  auto operator<=>(const FieldAttributes&) const = default;
};

// metadata is Passage::metadata: a validated JSON object, or empty. The fields are sorted and distinct.
std::vector<FieldAttributes> extract_attributes(std::string_view metadata);

// Canonically equivalent names, such as NFC and NFD, have the same encoding.
std::string encode_field(std::string_view name);

// Returns the bytes that identify the attribute's value in a group or a distinct count, under which 7 equals
// "7". Only one attribute of each value has a key.
std::optional<std::string> make_value_key(std::string_view attribute);

enum class TextMatch {
  kCanonical,  // Ignores only the difference between NFC and NFD.
  kFolded,     // Also ignores case, compatibility forms, invisible characters, spaces and punctuation.
};

// Returns the encodings of the field names that equal name.
AttributeInterval find_equal_fields(std::string_view name, TextMatch match);

// The first byte of an attribute.
enum class AttributeType : char {
  // A value has exactly one attribute of these types.
  kAmbiguousTime = 'a',  // See Timestamp::is_ambiguous.
  kTime = 'd',
  kNumber = 'n',
  kText = 't',
  kTextWithDigit = 'u',
  kTextLikeDate = 'v',  // See resembles_date().

  // It may have some of these too.
  kTimeInNumber = 'b',         // 20240301.
  kTimeInNumericString = 'c',  // "20240301".
  kNumberLikeDate = 'k',       // See find_date_resemblance().
  kSpelling = 'l',             // The text of a string that is a number or a time, except "7" and YYYY-MM-DD.

  // These keep the walls that were created under earlier value rules from showing more.
  kVersion3Time = 'h',       // The time as which version 3 read the value, if that differs.
  kFirstRulesVersion = 'i',  // The version since which the value has its type and time, unless that is 1.
  kUnnormalizedText = 'j',   // The bytes of the field's name and the value, if one of them is not in NFC.
};

// Only the eight-digit numbers from the first to below the limit can be dates.
inline constexpr int kFirstCompactDate = 19'000'000;
inline constexpr int kCompactDateLimit = 21'000'000;

AttributeInterval find_all_attributes(AttributeType type);

// Both return the lower limit of the attributes that equal the argument.
std::string make_number_attribute(int64_t number);
std::string make_time_attribute(const Timestamp& time);
// The attributes of one resemblance have the order of their number attributes.
std::string make_number_like_date_attribute(DateResemblance resemblance, std::string_view number_attribute);

// Returns the number attributes that a value can have beside attribute, a kNumberLikeDate, kTimeInNumber or
// kTimeInNumericString. For any other attribute, returns an interval with only that one.
AttributeInterval find_equal_numbers(const std::string& attribute);

// Returns the NFC text of an encoded field.
std::string_view get_field_name(std::string_view field);

struct Bound {
  // For kNumber and kTime, if the scalar is one: the attributes that are neither below nor above it.
  std::map<AttributeType, AttributeInterval> attributes;
  std::optional<int> year;             // Set for four digits, which are both.
  std::optional<int64_t> year_factor;  // See find_year_factor().
  bool has_leading_zero = false;
};

// Returns the double that is next above or below the one nearest to scalar, which must spell a number.
boost::json::value find_adjacent_double(const boost::json::value& scalar, bool is_above);

Bound parse_bound(const boost::json::value& scalar, ValueRules rules = ValueRules::kVersion4);

}  // namespace driftless::legacy
