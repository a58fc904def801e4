// Finds what a mail program writes into a plain body for the links and images of its HTML.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/passages/stored_text.h"

namespace driftless {

// Replaces each "<https://example.com>", "( mailto:a@example.com )", "[image: Logo]" and "[1]" by a space.
std::string remove_links(std::string_view text, bool removes_bare_urls);

// Returns the links and images that interrupt a sentence of body, and that none of its alternatives shows. A
// bare URL or a number may be a part of the sentence, and counts only if there is an alternative. All texts
// are those of a TextBuilder.
std::vector<MarginRange> find_skippable_links(std::string_view body,
                                              std::span<const std::string> alternatives);

}  // namespace driftless
