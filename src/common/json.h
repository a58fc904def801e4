// JSON parsing with this project's error type.
#pragma once

#include <boost/json.hpp>
#include <string_view>

#include "common/result.h"

namespace driftless {

// Parses UTF-8 text, after an optional byte order mark. Nesting is limited to 32 levels.
[[nodiscard]] Result<boost::json::value> parse_json(std::string_view text,
                                                    boost::json::storage_ptr storage = {});

// Appends text to output as a quoted JSON string.
void append_json_string(std::string& output, std::string_view text);

}  // namespace driftless
