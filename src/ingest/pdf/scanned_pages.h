// Tells a scanned page from a blank one.
#pragma once

#include <span>
#include <string_view>
#include <vector>

namespace driftless {

// Returns the count of letters and digits minus that of the characters which a font without a mapping to
// Unicode gives.
ptrdiff_t rate_readability(std::string_view text);

// Returns those of the ascending page_numbers that show more than readable words and straight lines, or that
// cannot be rendered. xhtml is what convert_to_word_boxes() has returned for pdf_bytes.
std::vector<size_t> select_scanned_pages(std::string_view pdf_bytes, std::string_view xhtml,
                                         std::span<const size_t> page_numbers);

}  // namespace driftless
