#include "ingest/splitting/document_splitter.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <span>

#include "common/json.h"
#include "common/text.h"
#include "embedding/phrases/phrase_characters.h"
#include "embedding/phrases/text_gaps.h"
#include "ingest/splitting/boundaries.h"
#include "ingest/splitting/page_layout.h"
#include "ingest/splitting/punctuation.h"
#include "ingest/splitting/running_margins.h"

namespace driftless {
namespace {

// A passage ends at the next clause, or else at the first new paragraph after this size.
constexpr size_t kMinParagraphBytes = 200;
// A shorter last paragraph of a clause stays with the one before it.
constexpr size_t kMinLastParagraphBytes = 80;
// A paragraph that exceeds kMaxSplitPassageBytes is rather cut before this size, so that no tiny rest
// remains.
constexpr size_t kPreferredForcedCutBytes = 1500;

// For a text that exceeds the limit and has no boundary: the last space, or else the last whole character.
size_t find_cut_within_sentence(std::string_view text) {
  if (const size_t space = text.find_last_of(" \t\n", kPreferredForcedCutBytes);
      space != std::string_view::npos && space >= kMinParagraphBytes) {
    return space;
  }
  for (size_t offset = kPreferredForcedCutBytes; offset >= kMinParagraphBytes; --offset) {
    if (is_character_boundary(text, offset)) {
      return offset;
    }
  }
  size_t offset = kPreferredForcedCutBytes;
  while ((text[offset] & 0xC0) == 0x80) {
    --offset;
  }
  return offset;
}

// Returns the end of the passage that starts at begin. boundaries are those after begin.
size_t find_passage_end(std::string_view document, size_t begin, std::span<const Boundary> boundaries) {
  std::optional<size_t> paragraph_offset;
  std::tuple best_cut(BoundaryKind::kLine, false, size_t{0});
  for (size_t index = 0;; ++index) {
    const bool is_end = index == boundaries.size();
    const size_t offset = is_end ? document.size() : boundaries[index].offset;
    const BoundaryKind kind = is_end ? BoundaryKind::kClause : boundaries[index].kind;
    const size_t text_end = is_end ? offset : offset - boundaries[index].white_space_bytes;
    const size_t size_bytes = text_end - begin;
    if (size_bytes > kMaxSplitPassageBytes ||
        (paragraph_offset && text_end - *paragraph_offset >= kMinLastParagraphBytes)) {
      break;
    }
    if (kind == BoundaryKind::kClause) {
      return offset;
    }
    if (kind == BoundaryKind::kParagraph && size_bytes >= kMinParagraphBytes && !paragraph_offset) {
      paragraph_offset = offset;
    }
    if (kind >= BoundaryKind::kTableRow || size_bytes >= kMinParagraphBytes) {
      best_cut = std::max(best_cut, {kind, size_bytes <= kPreferredForcedCutBytes, offset});
    }
  }
  const size_t end = paragraph_offset.value_or(std::get<size_t>(best_cut));
  return end != 0 ? end : begin + find_cut_within_sentence(document.substr(begin));
}

std::string normalize_line_ends(std::string_view document) {
  std::string normalized(remove_byte_order_mark(document));
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &normalized);
  return normalized;
}

// Adds "-" after each soft hyphen that precedes a margin or a page label. Models and phrases would otherwise
// join its word to the margin's first one. Returns nothing if there is none.
std::optional<std::string> add_hyphens_before_margins(std::string_view document,
                                                      std::span<const MarginRange> margins) {
  std::string output;
  const char* copied_end = document.data();
  const std::vector<LayoutLine> lines = split_lines(document);
  for (size_t index = 1; index < lines.size(); ++index) {
    const std::string_view previous = lines[index - 1].text;
    const auto offset = static_cast<uint32_t>(lines[index].text.begin() - document.begin());
    if (ends_with_soft_hyphen(previous) &&
        (std::ranges::binary_search(margins, offset, {}, &MarginRange::begin) ||
         (is_whole_paragraph(lines, index) && is_page_label(lines[index].text)))) {
      output.append(copied_end, previous.end()).push_back('-');
      copied_end = previous.end();
    }
  }
  if (output.empty()) {
    return std::nullopt;
  }
  output.append(copied_end, document.end());
  return output;
}

// Removes the margins that end before the offset end, and returns those that interrupt the passage, with
// offsets relative to begin.
std::vector<MarginRange> consume_margins(std::span<const MarginRange>& margins, uint32_t begin,
                                         uint32_t end) {
  std::vector<MarginRange> inner_margins;
  for (; !margins.empty() && margins.front().end < end; margins = margins.subspan(1)) {
    if (margins.front().begin > begin) {
      inner_margins.push_back({margins.front().begin - begin, margins.front().end - begin});
    }
  }
  return inner_margins;
}

std::vector<std::string> cut_passages(std::string_view normalized, SplitRules rules,
                                      std::span<const MarginRange> margins) {
  const std::vector<Boundary> boundaries = find_boundaries(normalized, rules, margins);
  std::vector<std::string> passages;
  auto next_boundary = boundaries.begin();
  std::string_view rest = trim_white_space(normalized);
  const std::string_view text(normalized.data(), rest.data() + rest.size());
  while (!rest.empty()) {
    const size_t begin = rest.data() - text.data();
    next_boundary = std::find_if(next_boundary, boundaries.end(),
                                 [&](Boundary boundary) { return boundary.offset > begin; });
    const size_t length = find_passage_end(text, begin, {next_boundary, boundaries.end()}) - begin;
    std::string& passage = passages.emplace_back(trim_white_space(rest.substr(0, length)));
    std::ranges::replace(passage, '\f', '\n');
    append_layout(passage, {.margins = consume_margins(margins, begin, begin + passage.size())});
    rest = trim_white_space(rest.substr(length));
  }
  return passages;
}

}  // namespace

std::vector<std::string> split_document(std::string_view document, SplitRules rules) {
  if (rules != SplitRules::kCurrent) {
    return cut_passages(normalize_line_ends(document), rules, /*margins=*/{});
  }
  std::vector<std::string> passages = split_document_for_storage(document);
  for (std::string& passage : passages) {
    passage.resize(remove_margins(passage).size());
  }
  return passages;
}

std::vector<std::string> split_document_for_storage(std::string_view document) {
  std::string normalized = normalize_line_ends(document);
  std::vector<MarginRange> margins = find_page_margins(normalized);
  if (std::optional<std::string> hyphenated = add_hyphens_before_margins(normalized, margins)) {
    normalized = std::move(*hyphenated);
    margins = find_page_margins(normalized);
  }
  return cut_passages(normalized, SplitRules::kCurrent, margins);
}

}  // namespace driftless
