// The one meaning of a metadata value, for the index, filters and walls: a byte string, called a term.
// Every comparison is a test of whether a term lies in an interval, by unsigned bytes. Terms are never
// stored.
#pragma once

#include <boost/json/fwd.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// The byte strings from begin up to, and without, end.
struct TermInterval {
  std::string begin;
  std::string end;

  bool contains(std::string_view term) const { return begin <= term && term < end; }
  auto operator<=>(const TermInterval&) const = default;
};

// The values of one metadata field. A list gives the terms of its elements, and null gives none.
struct FieldTerms {
  std::string field;               // From encode_field().
  std::vector<std::string> terms;  // Sorted, distinct and not empty.

  auto operator<=>(const FieldTerms&) const = default;
};

// metadata is Passage::metadata: a validated JSON object, or empty. The fields are sorted and distinct.
std::vector<FieldTerms> extract_terms(std::string_view metadata);

// Canonically equivalent names, such as NFC and NFD, have the same encoding.
std::string encode_field(std::string_view name);

// Passages collapse by a field if the wrapping sums of this hash over the field's terms are equal.
uint64_t hash_term(std::string_view term);

enum class TextMatch {
  kCanonical,  // Ignores only the difference between NFC and NFD.
  kFolded,     // Also ignores case, compatibility forms, invisible characters, spaces and punctuation.
};

// Returns the encodings of the field names that equal name.
TermInterval find_equal_fields(std::string_view name, TextMatch match);

// Returns the terms of the values that equal scalar, which is a string, number or boolean.
std::vector<TermInterval> find_equal_terms(const boost::json::value& scalar, TextMatch match);

// The values that have an order. The enumerator is the first byte of their terms.
enum class OrderedType : char { kNumber = 'n', kTime = 'd' };

TermInterval find_all_terms(OrderedType type);

// Returns the terms that are neither below nor above scalar, or nothing if scalar is not of that type.
std::optional<TermInterval> find_bound_terms(const boost::json::value& scalar, OrderedType type);

}  // namespace driftless
