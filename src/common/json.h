// JSON parsing with this project's error type.
#pragma once

#include <boost/json.hpp>
#include <span>
#include <string_view>

#include "common/result.h"
#include "common/text.h"

namespace driftless {

// Parses UTF-8 text, after an optional byte order mark. Refuses a repeated key, nesting beyond 32 levels, and
// more than max_value_count values, which bounds the memory.
//
// No number is rounded. One that int64, uint64 and double cannot hold is kept as its text, inside an object
// that no JSON can spell. Only the functions below know such a value to be a number.
[[nodiscard]] Result<boost::json::value> parse_json(std::string_view text,
                                                    boost::json::storage_ptr storage = {},
                                                    size_t max_value_count = SIZE_MAX);

bool is_json_number(const boost::json::value& value);
bool is_json_object(const boost::json::value& value);
// True for a string, number, boolean or null.
bool is_json_scalar(const boost::json::value& value);

// Returns compact JSON in which each number keeps its exact value, and 1.0 stays apart from 1.
std::string format_json(const boost::json::value& value);
void append_json(std::string& output, const boost::json::value& value);

// Returns the elements of an array, or else value alone.
std::span<const boost::json::value> view_elements(const boost::json::value& value);

std::string_view remove_byte_order_mark(std::string_view text);

// Serializes value for an error message, cut to about 80 bytes.
std::string abbreviate_json(const boost::json::value& value);

// Appends text to output as a quoted JSON string.
void append_json_string(std::string& output, std::string_view text);

}  // namespace driftless
