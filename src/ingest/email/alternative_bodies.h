// Compares the alternatives of an e-mail's body, which senders often fill with different texts.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/email/html_text.h"

namespace driftless {

// Returns the paragraphs and cells of alternatives that have three successive words, or all of fewer words,
// which neither body nor an earlier such paragraph has. Symbols such as "€" and "%" are words. Case,
// punctuation outside numbers, the URLs that body has for links, and one of labels at the start of a
// paragraph do not count. All texts are those of a TextBuilder, and the result refers to alternatives.
std::vector<std::string_view> list_missing_paragraphs(std::string_view body,
                                                      std::span<const std::string> alternatives,
                                                      const ListLabels& labels);

}  // namespace driftless
