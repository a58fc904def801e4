// Reduces the content of a request to what decides whether another request repeats it.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// Returns the same text for JSON that differs only in spacing, escapes and the order of members. Returns
// text itself if that is no JSON.
std::string canonicalize_json(std::string_view text);

// Replaces digest by the SHA-256 of itself and part.
void extend_digest(std::string& digest, std::string_view part);

}  // namespace driftless
