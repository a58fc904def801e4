#include "embedding/phrases/text_gaps.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "embedding/phrases/phrase_characters.h"
#include "embedding/text/normalized_text.h"

namespace driftless {
namespace {

// A footer and a header have at most this many lines together.
constexpr size_t kMaxGapLineCount = 12;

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

bool is_normalized_page_label(std::string_view line) {
  constexpr size_t kMaxLabelBytes = 48;
  if (line.size() > kMaxLabelBytes) {
    return false;
  }
  std::string pattern;  // line with "0" for each run of digits.
  for (const char byte : line) {
    if (absl::ascii_isdigit(byte)) {
      pattern += pattern.ends_with('0') ? "" : "0";
    } else if (byte != kUnspacedBegin && byte != kUnspacedEnd) {
      pattern += byte;
    }
  }
  const std::initializer_list<std::string_view> label_patterns{
      "- 0 -",   "-0-",           "Page 0", "PAGE 0",  "Page 0 of 0", "PAGE 0 OF 0",    "Page 0 sur 0",
      "Seite 0", "Seite 0 von 0", "第0页",  "第 0 页", "第0页 共0页", "第 0 页 共 0 页"};
  return std::ranges::count(label_patterns, pattern) != 0;
}

bool is_within_margin(MarginRange line, std::span<const MarginRange> margins) {
  const auto margin = std::ranges::lower_bound(margins, line.end, {}, &MarginRange::end);
  return margin != margins.end() && margin->begin <= line.begin;
}

}  // namespace

bool is_page_label(std::string_view line) {
  thread_local NormalizedText normalized;
  normalized.assign(get_phrase_characters(), /*folds_ascii_case=*/false, line,
                    get_fastest_embedding_kernel());
  const std::vector<Line> lines =
      split_lines({normalized.get_bytes() + NormalizedText::kPaddingBytes, normalized.get_unpadded_size()});
  return lines.size() == 1 && is_normalized_page_label(lines[0].text);
}

std::vector<TextGap> find_text_gaps(std::string_view text, std::span<const MarginRange> margins) {
  const std::vector<Line> lines = split_lines(text);
  const auto is_margin_line = [&](const Line& line, const Line& next_line) {
    const auto begin = static_cast<uint32_t>(line.text.begin() - text.begin());
    return is_within_margin({begin, begin + static_cast<uint32_t>(line.text.size())}, margins) ||
           (line.starts_paragraph && next_line.starts_paragraph && is_normalized_page_label(line.text));
  };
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
    // A phrase may resume at each line, in case that one repeats on every page but belongs to the contract.
    const size_t end = std::min(first + kMaxGapLineCount, lines.size() - 1);
    for (size_t index = first; index < end && is_margin_line(lines[index], lines[index + 1]); ++index) {
      add_gap(lines[index + 1].text);
    }
  }
  return gaps;
}

}  // namespace driftless
