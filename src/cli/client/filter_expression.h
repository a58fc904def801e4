// Filters as the command line spells them.
#pragma once

#include <string>
#include <vector>

#include "common/json.h"

namespace driftless {

inline constexpr const char* kSkipUnreadableHelp =
    "Leave out the passages whose values a filter cannot compare, instead of failing";

// Each expression is a field, one of = != < <= > >=, and a value, which may be quoted as a JSON string.
// Several = or != of one field form a list. Returns the API's filter object. flag names the option in error
// messages. A misread != would accept everything, so its value is checked as by parse_field_values.
// An unquoted null means no value. skips_unreadable sets kSkipOperator in each condition.
[[nodiscard]] Result<boost::json::object> parse_filter_expressions(
    std::string_view flag, const std::vector<std::string>& expressions, bool skips_unreadable = false);

// The same for the filter of a named wall. A misread = would hide nothing, so its value is checked too.
[[nodiscard]] Result<boost::json::object> parse_wall_filter_expressions(
    std::string_view flag, const std::vector<std::string>& expressions);

// Parses FIELD=VALUE expressions into metadata or a key's `deny`. Each field gets a list. A misread one
// would defeat a wall, so an unquoted value that resembles a list, a pattern or a second condition is an
// error. So is an unquoted null, unless allows_null is set.
[[nodiscard]] Result<boost::json::object> parse_field_values(std::string_view flag,
                                                             const std::vector<std::string>& expressions,
                                                             bool allows_null = false);

// Parses the names of groups or, with has_prefixes, principals. A misread one would defeat a wall, so a name
// that resembles a list or a pattern is an error, unless it is quoted as a JSON string.
[[nodiscard]] Result<boost::json::array> parse_principal_names(std::string_view flag,
                                                               const std::vector<std::string>& arguments,
                                                               bool has_prefixes);

}  // namespace driftless
