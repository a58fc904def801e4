// Recognizes the page numbers in the text of a paginated document.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// Returns what stays the same in a header from page to page.
std::string remove_numbers(std::string_view text);

// True for "3", "- 3 -" and "Page 3 of 12", but not for "3." or "3.50".
bool is_page_number(std::string_view text);

}  // namespace driftless
