// Bounds the work of parsing a filter. It depends on the length of the text after
// Unicode decomposition, which turns the 3 bytes of U+FDFA into 18 characters.
#pragma once

#include <boost/json/fwd.hpp>
#include <string_view>

#include "common/result.h"

namespace driftless {

// Returns the size of json_text for a comparison with kMaxInlineFilterBytes, in which values and non-ASCII
// characters are weighted by their work. json_text may be invalid.
size_t estimate_filter_bytes(std::string_view json_text);
// The same for the body of a search, whose query counts only with its decomposed length.
size_t estimate_search_bytes(std::string_view body);

// Fails if the decomposed field names and strings of value have more characters than a body can have bytes.
// The error calls it field_name.
[[nodiscard]] Status check_decomposed_length(std::string_view field_name, const boost::json::value& value);

}  // namespace driftless
