// Tells a scanned page from a blank one.
#pragma once

#include <span>
#include <string_view>
#include <vector>

namespace driftless {

// Returns the count of letters and digits minus that of the characters which a font without a mapping to
// Unicode gives.
ptrdiff_t rate_readability(std::string_view text);

struct SparsePage {
  size_t number = 0;
  bool has_text = false;  // Such as a typed heading or a signature above a scan.
};

// Returns the numbers of those of the ascending pages that show unread content. For a page without text, that
// is anything but readable words and straight lines, or a failure to render it. For any other, it is lines of
// print. xhtml is what convert_to_word_boxes() has returned for pdf_bytes.
std::vector<size_t> select_scanned_pages(std::string_view pdf_bytes, std::string_view xhtml,
                                         std::span<const SparsePage> pages);

}  // namespace driftless
