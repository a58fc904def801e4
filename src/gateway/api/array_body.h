// Lets a route that reads JSON Lines take a JSON array of the same objects.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

// Whether the first character after a byte order mark and white space is the given one.
bool starts_with_json_token(std::string_view body, char token);

// Rewrites a body that starts with '[' in place, so that element N is line N. It checks only the array's own
// syntax, and leaves that of each object to the parser of lines.
[[nodiscard]] Status convert_array_to_lines(std::string& body);

}  // namespace driftless
