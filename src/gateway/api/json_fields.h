// Reads the fields of a request's body, with errors that name the field, its value and the limit.
#pragma once

#include <boost/json/fwd.hpp>
#include <cstdint>
#include <string_view>

#include "common/result.h"

namespace driftless {

[[nodiscard]] Result<uint32_t> parse_integer_field(std::string_view field, const boost::json::value& value,
                                                   uint32_t minimum, uint32_t maximum);

[[nodiscard]] Result<bool> parse_boolean_field(std::string_view field, const boost::json::value& value);

}  // namespace driftless
