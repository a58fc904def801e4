// Reads the parameters in a request's query string.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

// The decoded values, by name.
using QueryParameters = std::map<std::string, std::string>;

// Refuses a repeated parameter, and one that is not in known_names. A plus sign stands for a space.
[[nodiscard]] Result<QueryParameters> parse_query_parameters(
    const std::string& query_string, std::initializer_list<std::string_view> known_names);

[[nodiscard]] Result<uint64_t> parse_integer_parameter(std::string_view name, std::string_view text,
                                                       uint64_t minimum, uint64_t maximum);

}  // namespace driftless
