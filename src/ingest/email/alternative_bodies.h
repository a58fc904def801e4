// Compares the alternatives of an e-mail's body, which senders often fill with different texts.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// Returns the paragraphs and cells of alternatives that have three successive words, or all of fewer words,
// which neither body nor an earlier such paragraph has. Case and punctuation do not count. All texts are
// those of a TextBuilder, and the result refers to alternatives.
std::vector<std::string_view> list_missing_paragraphs(std::string_view body,
                                                      std::span<const std::string> alternatives);

}  // namespace driftless
