// Bounds the work of parsing a filter. It depends on the length of the text after Unicode decomposition,
// which turns the 3 bytes of U+FDFA into 18 characters.
#pragma once

#include <boost/json/fwd.hpp>
#include <string_view>

#include "common/result.h"

namespace driftless {

// Returns the size of json_text for a comparison with kMaxInlineFilterBytes. json_text may be invalid.
size_t estimate_filter_bytes(std::string_view json_text);

// Fails if the decomposed field names and strings of filter have more characters than a body can have bytes.
[[nodiscard]] Status check_decomposed_length(const boost::json::value& filter);

}  // namespace driftless
