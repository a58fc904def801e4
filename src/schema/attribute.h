// What the index, filters and walls compare: byte strings, called attributes. Every comparison is a test of
// whether an attribute lies in an interval, by unsigned bytes. Attributes are never stored.
//
// A value has an attribute for its spelling, and one for each number or date that some type reads in it. So
// attributes do not depend on the schema: a field's type only selects those that a filter consults.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace driftless {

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
// Returns the NFC text of an encoded field.
std::string_view get_field_name(std::string_view field);

// True for the field that holds a document's ID. It is always a keyword.
bool is_identifier_field(std::string_view field);

enum class TextMatch {
  kCanonical,  // Ignores only the difference between NFC and NFD.
  kFolded,     // Also ignores case, compatibility forms, invisible characters, spaces and punctuation.
};

// Returns the encodings of the field names that equal name.
AttributeInterval find_equal_fields(std::string_view name, TextMatch match);

}  // namespace driftless
