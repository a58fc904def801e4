#include "gateway/documents/splitting/released_splitter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/json.h"
#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxSplitPassageBytes = 2000;
// A passage ends at the first new clause after this size, or else at the first new paragraph after the next.
constexpr size_t kMinClauseBytes = 80;
constexpr size_t kMinParagraphBytes = 200;
// A paragraph that exceeds kMaxSplitPassageBytes is cut before this size, so that no tiny rest remains.
constexpr size_t kMaxForcedCutBytes = 1500;
constexpr size_t kMaxHeadingBytes = 120;

// In ascending order of preference.
enum class Boundary { kCharacter, kWord, kLine, kPhrase, kSentence, kParagraph, kClause };

// Returns the length of a leading "12.", "12.3" or "12)", or 0. Markdown escapes the point in "12\.".
size_t measure_clause_number(std::string_view text) {
  const size_t length = std::min(text.find_first_not_of("0123456789.\\)"), text.size());
  const size_t digit_count = consume_digits(text).size();
  return digit_count >= 1 && digit_count <= 3 && length > digit_count ? length : 0;
}

bool starts_clause(std::string_view text) {
  text = text.substr(0, kMaxHeadingBytes);
  while (consume_any_of(text, "*_")) {
  }
  if (const size_t length = measure_clause_number(text)) {
    return !starts_with_lowercase(trim_white_space(text.substr(length)));
  }
  return starts_with_any(
      text, {"# ", "##", "§", "第", "Article ", "ARTICLE ", "Artikel ", "Art. ", "Section ", "SECTION ",
             "Clause ", "CLAUSE ", "Schedule ", "SCHEDULE ", "Exhibit ", "EXHIBIT "});
}

bool is_abbreviation(std::string_view word) {
  const Words abbreviations{"Inc.", "Ltd.", "Corp.", "Co.", "No.", "Nr.",
                            "Art.", "Abs.", "Sec.",  "Mr.", "Ms.", "Dr."};
  const bool ends_with_initial = word.size() >= 2 && absl::ascii_isalpha(word[word.size() - 2]) &&
                                 (word.size() == 2 || word[word.size() - 3] == '.');
  return ends_with_initial || std::ranges::count(abbreviations, word) != 0;
}

// Classifies by the punctuation at the end of line.
Boundary classify_line_end(std::string_view line) {
  line = line.substr(0, line.find_last_not_of("\"')]*_") + 1);
  if (ends_with_any(line, {"”", "’"})) {
    line.remove_suffix(std::string_view("”").size());
  }
  if (ends_with_any(line, {".", "!", "?", "。", "！", "？", "।", "؟"})) {
    return is_abbreviation(line.substr(line.rfind(' ') + 1)) ? Boundary::kWord : Boundary::kSentence;
  }
  return ends_with_any(line, {";", "; and", "; or", "；"}) ? Boundary::kPhrase : Boundary::kWord;
}

// The text before a run of white space.
struct PrecedingText {
  explicit PrecedingText(std::string_view text) {
    const std::string_view tail = text.substr(text.size() - std::min(text.size(), kMaxHeadingBytes));
    const size_t line_offset = tail.rfind('\n') + 1;
    line = tail.substr(tail.find_first_not_of(" \t\f", line_offset));
    is_short_line = tail.size() - line_offset < kMaxHeadingBytes;
    is_single_line = is_short_line && (line_offset == 0 || tail.substr(0, line_offset).ends_with("\n\n"));
    ending = classify_line_end(line);
  }

  // True for "ARTICLE 7" and "7.1 Notices.", and, unless a clause follows, for "Notices" and a page number.
  bool is_heading(bool is_before_clause) const {
    const bool is_numbered = is_short_line && starts_clause(line);
    if (ending == Boundary::kWord) {
      return is_numbered || (is_single_line && !is_before_clause);
    }
    return is_numbered && line.size() < kMinClauseBytes / 2 && !is_before_clause;
  }

  std::string_view line;  // The end of the last line, without indentation.
  bool is_short_line;
  bool is_single_line;  // The line is a whole paragraph.
  Boundary ending;
};

// Classifies the white space `gap` between two non-empty texts.
Boundary classify_gap(const PrecedingText& before, std::string_view gap, std::string_view after) {
  const auto line_break_count = std::ranges::count(gap, '\n');
  const bool is_before_clause =
      starts_clause(after) && (line_break_count != 0 || absl::ascii_isdigit(after.front()));
  if (before.is_heading(is_before_clause)) {
    return Boundary::kWord;
  }
  if (before.ending == Boundary::kSentence && (line_break_count >= 2 || !starts_with_lowercase(after))) {
    // Unless the text is wrapped, each line is a paragraph.
    const bool ends_paragraph = line_break_count >= (before.is_short_line ? 2 : 1);
    return is_before_clause ? Boundary::kClause
                            : (ends_paragraph ? Boundary::kParagraph : Boundary::kSentence);
  }
  if (line_break_count < 2 && before.ending != Boundary::kPhrase) {
    return line_break_count == 0 ? Boundary::kWord : Boundary::kLine;
  }
  if (line_break_count < 2 || ends_with_any(before.line, {":", ",", "-"})) {
    return Boundary::kPhrase;
  }
  // A page break leaves blank lines, and often a page number, in the middle of a sentence.
  const bool is_page_break = gap.find('\f') != std::string_view::npos || absl::ascii_isdigit(after.front()) ||
                             starts_with_lowercase(after);
  return is_before_clause ? Boundary::kClause : (is_page_break ? Boundary::kPhrase : Boundary::kParagraph);
}

// Returns the length of the first passage. text neither starts nor ends with white space.
size_t find_passage_end(std::string_view text) {
  std::pair forced_cut(Boundary::kCharacter, size_t{0});
  size_t gap_end = 0;  // Each run of white space is measured once.
  for (size_t offset = kMinClauseBytes; offset < std::min(text.size(), kMaxSplitPassageBytes); ++offset) {
    if (offset < gap_end || (text[offset] & 0xC0) == 0x80 || absl::ascii_isspace(text[offset - 1])) {
      continue;
    }
    const std::string_view before = text.substr(0, offset);
    Boundary boundary = Boundary::kCharacter;
    if (text[offset] == ' ' && absl::ascii_isalnum(before.back()) && absl::ascii_isalnum(text[offset + 1])) {
      boundary = Boundary::kWord;
    } else if (absl::ascii_isspace(text[offset])) {
      const std::string_view after = trim_white_space(text.substr(offset));
      gap_end = after.begin() - text.begin();
      boundary = classify_gap(PrecedingText(before), {before.end(), after.begin()}, after);
    } else if (!absl::ascii_isascii(before.back()) && ends_with_any(before, {"。", "！", "？", "；"})) {
      boundary = Boundary::kSentence;
    }
    if (boundary == Boundary::kClause || (boundary == Boundary::kParagraph && offset >= kMinParagraphBytes)) {
      return offset;
    }
    if (boundary == Boundary::kParagraph || (offset >= kMinParagraphBytes && offset <= kMaxForcedCutBytes)) {
      forced_cut = std::max(forced_cut, {boundary, offset});
    }
  }
  if (text.size() <= kMaxSplitPassageBytes) {
    return text.size();
  }
  // Without a candidate, one run of white space covers all the offsets of a forced cut.
  return forced_cut.second == 0 ? std::max(gap_end, kMaxForcedCutBytes - 1) : forced_cut.second;
}

}  // namespace

std::vector<std::string> split_document_as_released(std::string_view document) {
  std::string normalized(remove_byte_order_mark(document));
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &normalized);
  std::vector<std::string> passages;
  for (std::string_view text = trim_white_space(normalized); !text.empty();) {
    const size_t length = find_passage_end(text);
    std::ranges::replace(passages.emplace_back(trim_white_space(text.substr(0, length))), '\f', '\n');
    text = trim_white_space(text.substr(length));
  }
  return passages;
}

}  // namespace driftless
