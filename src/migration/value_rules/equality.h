// The attributes of the values that equal an operand, which is a string, number or boolean.
#pragma once

#include "migration/value_rules/attribute.h"

namespace driftless::legacy {

std::vector<AttributeInterval> find_equal_attributes(std::string_view field, const boost::json::value& scalar,
                                                     TextMatch match);

// The other functions serve the wall of an API key that was created under `rules`. It shows a passage only if
// both those rules and the current ones do.

// A passage is shown if its field has an accepted attribute, and no excluded one.
struct AllowedAttributes {
  std::vector<AttributeInterval> accepted;
  std::vector<AttributeInterval> excluded;
};

AllowedAttributes find_allowed_attributes(std::string_view field, const boost::json::value& scalar,
                                          TextMatch match, ValueRules rules);

// Returns the attributes that mark the values which `rules` read as another type, or as another time.
AttributeInterval find_reinterpreted_attributes(ValueRules rules);

// Returns the comparison with which a none_of or an exists=false on field excludes at least what it did under
// `rules`. operand is the whole operand of the operator.
TextMatch select_exclusion_match(std::string_view field, const boost::json::value& operand, ValueRules rules);

// Besides the equal values, these include each date to which a date order may have rewritten scalar.
std::vector<AttributeInterval> find_denied_attributes(std::string_view field,
                                                      const boost::json::value& scalar, TextMatch match,
                                                      ValueRules rules);

}  // namespace driftless::legacy
