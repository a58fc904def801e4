// The order of a list by a declared field.
#pragma once

#include <string>
#include <string_view>

#include "schema/field_type.h"
#include "schema/value_key.h"

namespace driftless {

// The sort key of a passage without a value. It follows all others, in either direction.
inline constexpr std::string_view kMissingSortKey = "\x01";

// value_key is from grouping.make_value_key(), for a field of this type. Sort keys compare as unsigned bytes,
// and none is a prefix of another.
//
// A month or a year sorts by its first instant. Among keywords, numbers precede days, and those precede
// texts, which sort by their folded forms.
std::string make_sort_key(const FieldType& type, const Grouping& grouping, std::string_view value_key,
                          bool is_descending);

}  // namespace driftless
