#include "common/page_number.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace driftless {

std::string remove_numbers(std::string_view text) {
  std::string words = absl::AsciiStrToLower(std::string(text));
  std::erase_if(words, [](char byte) { return absl::ascii_isascii(byte) && !absl::ascii_isalpha(byte); });
  return words;
}

bool is_page_number(std::string_view text) {
  constexpr size_t kMaxPageNumberBytes = 24;
  const std::initializer_list<std::string_view> wordings{"",        "––",    "——",       "page", "pageof",
                                                         "pagesur", "seite", "seitevon", "第页", "第页共页"};
  return text.size() <= kMaxPageNumberBytes && std::ranges::any_of(text, absl::ascii_isdigit) &&
         text.find_first_of(".,)$%") == std::string_view::npos &&
         std::ranges::count(wordings, remove_numbers(text)) != 0;
}

}  // namespace driftless
