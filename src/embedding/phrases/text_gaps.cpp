#include "embedding/phrases/text_gaps.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/page_number.h"
#include "embedding/text/normalized_text.h"

namespace driftless {
namespace {

// Of a footer and the following header together.
constexpr size_t kMaxMarginLineCount = 6;
constexpr size_t kMaxMarginLineBytes = 160;
// A shorter line is more likely a heading or a table's cell than a part of a sentence.
constexpr size_t kMinSentenceLineBytes = 20;

// A line that is not blank.
struct Line {
  std::string_view text;  // Without surrounding spaces.
  bool starts_paragraph = false;
};

std::vector<Line> split_lines(std::string_view text) {
  constexpr std::string_view kSpaces = " '";  // The table maps no-break spaces to an apostrophe.
  std::vector<Line> lines;
  bool starts_paragraph = true;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find(CharacterTable::kLineBreak));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const size_t begin = line.find_first_not_of(kSpaces);
    if (begin != std::string_view::npos) {
      lines.push_back({line.substr(begin, line.find_last_not_of(kSpaces) + 1 - begin), starts_paragraph});
    }
    starts_paragraph = begin == std::string_view::npos;
  }
  return lines;
}

bool is_letter(char byte) {
  return absl::ascii_isalpha(byte) || !absl::ascii_isascii(byte);
}

bool is_hyphenated(std::string_view line, std::string_view next_line) {
  return line.size() > 1 && line.ends_with('-') && is_letter(line[line.size() - 2]) &&
         is_letter(next_line.front());
}

bool ends_within_sentence(std::string_view line) {
  return line.size() >= kMinSentenceLineBytes && line.find_last_of(".;:!?") != line.size() - 1;
}

// True for "the Buyer.", but not for "ACME INC.".
bool ends_sentence(std::string_view line) {
  const size_t last_index = line.find_last_not_of(".,;:!?\")");
  return last_index < line.size() - 1 && absl::ascii_islower(line[last_index]);
}

bool may_be_margin(std::string_view line) {
  return (line.size() <= kMaxMarginLineBytes && !absl::ascii_islower(line.front())) || is_page_number(line);
}

// True for a page number alone, and for a line such as "Lease of 1 May    Page 3 of 12".
bool has_page_number(std::string_view line) {
  for (const std::string_view label : {"Page ", "PAGE ", "Seite "}) {
    if (const size_t begin = line.find(label); begin != std::string_view::npos) {
      return is_page_number(
          line.substr(begin, std::min(line.find("  ", begin), line.find('|', begin)) - begin));
    }
  }
  std::string text(line);
  std::erase_if(text, [](char byte) { return byte == kUnspacedBegin || byte == kUnspacedEnd; });
  return is_page_number(text);
}

}  // namespace

std::vector<TextGap> find_text_gaps(std::string_view text) {
  const std::vector<Line> lines = split_lines(text);
  std::vector<TextGap> gaps;
  for (size_t first = 1; first < lines.size(); ++first) {
    const std::string_view previous_line = lines[first - 1].text;
    const auto add_gap = [&](std::string_view next_line) {
      gaps.push_back({static_cast<size_t>(previous_line.end() - text.begin()),
                      static_cast<size_t>(next_line.begin() - text.begin()),
                      is_hyphenated(previous_line, next_line)});
    };
    if (is_hyphenated(previous_line, lines[first].text)) {
      add_gap(lines[first].text);
    }
    if (!ends_within_sentence(previous_line)) {
      continue;
    }
    // A margin has a page number, and a blank line on at least one side.
    bool has_number = false;
    const size_t max_end = std::min(lines.size() - 1, first + kMaxMarginLineCount);
    for (size_t end = first + 1; end <= max_end && may_be_margin(lines[end - 1].text); ++end) {
      const bool ends_with_number = has_page_number(lines[end - 1].text);
      if (has_number && ends_sentence(lines[end - 1].text)) {
        break;  // The line is no header, but the rest of the sentence.
      }
      has_number |= ends_with_number;
      if (has_number &&
          (lines[end].starts_paragraph || (ends_with_number && lines[end - 1].starts_paragraph))) {
        add_gap(lines[end].text);
      }
      if (!has_number && !lines[first].starts_paragraph) {
        break;  // The line continues the sentence.
      }
    }
  }
  return gaps;
}

}  // namespace driftless
