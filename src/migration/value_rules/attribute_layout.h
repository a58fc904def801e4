// The bytes of attributes. Private to this directory. Everything that a comparison may treat as equal is
// adjacent:
//
//   text key  the folded text without punctuation, 0xFF, the NFC text or its edits unless it is the former
//   field     text key
//   text      AttributeType, text key
//   number    AttributeType, sort key, NumberSource, a text key unless the source implies the spelling
//   time      AttributeType, 5 bytes of seconds, fraction digits, 0, and then nothing for YYYY-MM-DD, a text
//             key for an ambiguous spelling, or kOtherTimeSpelling
#pragma once

#include "migration/value_rules/attribute.h"
#include "migration/value_rules/scalar.h"

namespace driftless::legacy {

inline constexpr char kOtherTimeSpelling = 1;

AttributeType classify_text(std::string_view folded);

std::string append_text_key(std::string prefix, std::string_view folded, std::string_view text);
std::string make_number_prefix(const Decimal& number);
std::string make_number_prefix(const Decimal& number, NumberSource source);
std::string make_time_prefix(AttributeType type, int64_t unix_seconds, std::string_view fraction);
// attribute starts with a result of make_time_prefix().
int64_t get_unix_seconds(std::string_view attribute);

// The kUnnormalizedText attributes of a text start with this, under every form of the text and its field.
std::string make_unnormalized_prefix(const Scalar& scalar);
// scalar is the reading of value.
std::string make_unnormalized_attribute(std::string_view field, const boost::json::value& value,
                                        const Scalar& scalar);

AttributeInterval make_point_interval(const std::string& attribute);
// Requires that no attribute continues prefix with 0xFF.
AttributeInterval make_prefix_interval(const std::string& prefix);
AttributeInterval make_text_interval(std::string prefix, std::string_view folded, std::string_view text,
                                     TextMatch match);
AttributeInterval make_time_interval(AttributeType type, const Timestamp& time);

}  // namespace driftless::legacy
