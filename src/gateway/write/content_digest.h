// Reduces the content of a request to what decides whether another request repeats it.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "schema/date_order.h"

namespace driftless {

// Returns the same text for JSON that differs only in spacing, escapes and the order of members. Returns
// text itself if that is no JSON.
std::string canonicalize_json(std::string_view text);

// A date order is content only by what it does to the values of a request. Returns an empty string if
// parse_values has the same result without date_order, and otherwise a text that identifies its result.
// parse_values returns JSON, or fails if the rules refuse a value.
std::string describe_date_order_effect(
    const DateOrderRules& date_order,
    absl::FunctionRef<Result<std::string>(const DateOrderRules&)> parse_values);

// Replaces digest by the SHA-256 of itself and part.
void extend_digest(std::string& digest, std::string_view part);

}  // namespace driftless
