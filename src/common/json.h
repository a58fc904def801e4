// JSON parsing with this project's error type.
#pragma once

#include <boost/json.hpp>
#include <string_view>

#include "common/result.h"
#include "common/text.h"

namespace driftless {

// Parses UTF-8 text, after an optional byte order mark. Nesting is limited to 32 levels.
[[nodiscard]] Result<boost::json::value> parse_json(std::string_view text,
                                                    boost::json::storage_ptr storage = {});

std::string_view remove_byte_order_mark(std::string_view text);

// Serializes value for an error message, cut to about 80 bytes.
std::string abbreviate_json(const boost::json::value& value);

// Appends text to output as a quoted JSON string.
void append_json_string(std::string& output, std::string_view text);

}  // namespace driftless
