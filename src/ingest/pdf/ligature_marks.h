// Poppler reports the Arabic ligature of lam and alef like the two letters in reverse order. So its input
// gets a private character for the ligature, which the reader converts back.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace driftless {

// content is that of a stream, and stored_bytes is its form in the file. Returns a replacement of the same
// size, so that no offset changes. Returns nothing if the stream is neither a ToUnicode map nor has an
// ActualText with the ligature, or if the replacement would be larger.
std::optional<std::string> mark_lam_alef_ligatures(std::string_view content, std::string_view stored_bytes,
                                                   bool is_compressed);

// Replaces each mark by its two letters from left to right. Returns the number of marks.
size_t expand_ligature_marks(std::string& word);

}  // namespace driftless
