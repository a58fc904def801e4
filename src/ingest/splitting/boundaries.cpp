#include "ingest/splitting/boundaries.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>
#include <utility>

#include "common/passages/stored_text.h"
#include "common/text.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/document_splitter.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// A longer line is a whole paragraph of text that is not wrapped.
constexpr size_t kMaxWrappedLineBytes = 120;
// The size of a heading that ends with a point, such as "7.1 Notices."
constexpr size_t kMaxPunctuatedHeadingBytes = 40;
constexpr size_t kMaxClauseNestingDepth = 8;

// A line that is not blank.
struct Line {
  std::string_view text;  // Without surrounding white space. Empty before the first line and after the last.
  size_t indentation = 0;
  bool follows_blank_line = false;
  bool follows_page_break = false;
  const StructuredText::TableRow* row = nullptr;
  bool starts_row = false;
  Ending ending = Ending::kSentence;
  ClauseMarker clause;  // Its depth is zero unless the line starts a clause.
  bool has_declared_clause = false;
  bool is_heading = false;

  bool starts_paragraph() const { return follows_blank_line || follows_page_break; }
};

// Removes and returns the first line of text that is not blank.
Line consume_line(std::string_view& text) {
  Line line;
  while (!text.empty() && line.text.empty()) {
    const size_t length =
        std::ranges::find_if(text, [](char byte) { return byte == '\n' || byte == '\f'; }) - text.begin();
    line.text = trim_white_space(text.substr(0, length));
    if (line.text.empty()) {
      line.follows_blank_line = true;
      line.follows_page_break |= text.substr(length).starts_with('\f');
    }
    line.indentation = line.text.data() - text.data();
    // A form feed stays, and gives the next line a blank one before it.
    const bool keeps_separator = length == text.size() || (text[length] == '\f' && !line.text.empty());
    text.remove_prefix(keeps_separator ? length : length + 1);
  }
  return line;
}

// True for the line below a Markdown heading or a table's header.
bool is_rule(std::string_view text) {
  return text.size() >= 3 && text.find_first_not_of("-=+|: ") == std::string_view::npos;
}

// Dots lead to the page numbers of a table of contents.
bool is_contents_entry(std::string_view text) {
  return absl::ascii_isdigit(text.back()) &&
         (text.find(". . . .") != std::string_view::npos || text.find("......") != std::string_view::npos);
}

// True for a line with a gutter beyond the number of a clause. After a sentence, it needs four spaces.
bool has_aligned_cells(std::string_view text) {
  constexpr size_t kMaxLabelBytes = 14;
  constexpr size_t kMaxRowBytes = 512;
  const size_t gutter =
      text.size() <= kMaxRowBytes ? text.find("   ", kMaxLabelBytes) : std::string_view::npos;
  return gutter != std::string_view::npos && (text.substr(gutter).starts_with("    ") ||
                                              classify_ending(text.substr(0, gutter)) != Ending::kSentence);
}

// True for "(b) a merger" and "- a merger".
bool starts_list_item(std::string_view text) {
  return starts_with_any(text, {"(", "- ", "* ", "•"}) || starts_with_lowercase(text);
}

// True for "4.2 Taxes; 4.3 Audits", and for "4.3 Audits." at the end of a line.
bool starts_with_short_item(std::string_view text) {
  return text.size() < kMaxPunctuatedHeadingBytes ||
         text.substr(0, kMaxPunctuatedHeadingBytes).find(';') != std::string_view::npos;
}

// True if text, which is within a clause, introduces a list or has a number such as "7.3".
bool may_list_references(std::string_view text) {
  for (size_t index = 1; index + 1 < text.size(); ++index) {
    if (text[index] == '.' && absl::ascii_isdigit(text[index - 1]) && absl::ascii_isdigit(text[index + 1])) {
      return true;
    }
  }
  return text.find(':') != std::string_view::npos;
}

bool is_subordinate(const ClauseMarker& clause, const ClauseMarker& heading) {
  const bool is_other_clause =
      clause.number.size() > 1 && !heading.number.empty() && clause.number.front() != heading.number.front();
  return clause.depth > heading.depth && !is_other_clause;
}

// Classifies the position between two texts on one line, or on two lines of a paragraph.
std::optional<BoundaryKind> classify_running_text(Ending ending, std::string_view after) {
  if (ending == Ending::kSentence && !starts_with_lowercase(after)) {
    return BoundaryKind::kSentence;
  }
  if (ending == Ending::kItem) {
    return BoundaryKind::kPhrase;
  }
  return ending == Ending::kContinued ? std::optional(BoundaryKind::kComma) : std::nullopt;
}

// A row that fits into a passage is cut only if a heading above it leaves no room.
BoundaryKind limit_within_row(const Line& line, BoundaryKind kind) {
  const bool fits = line.row != nullptr && line.row->end - line.row->begin <= kMaxSplitPassageBytes;
  return fits ? std::min(kind, BoundaryKind::kSentence) : kind;
}

class OutlineFinder {
 public:
  explicit OutlineFinder(const StructuredText& document)
      : text_(document.text), rows_(document.table_rows), styled_paragraphs_(document.styled_paragraphs) {}

  Outline find_outline() && {
    std::string_view rest = text_;
    Line next = consume_line(rest);
    next.follows_blank_line = true;
    while (!next.text.empty()) {
      Line line = std::exchange(next, consume_line(rest));
      line.ending = classify_ending(line.text);
      locate_row(line);
      identify_line(line, next.text.empty() || next.starts_paragraph() || is_rule(next.text));
      add_line_boundary(line);
      add_inner_boundaries(line, has_aligned_cells(line.text) &&
                                     (has_aligned_cells(previous_.text) || has_aligned_cells(next.text)));
      line.is_heading |= is_rule(line.text) && previous_.is_heading && !line.starts_paragraph();
      previous_ = std::move(line);
    }
    return std::move(outline_);
  }

 private:
  // A clause with a number of one level, which may have a list of such clauses indented below it.
  struct EnclosingClause {
    size_t indentation = 0;
    std::string label;
  };

  uint32_t find_offset(std::string_view text) const {
    return static_cast<uint32_t>(text.data() - text_.data());
  }

  void add_boundary(std::string_view after, BoundaryKind kind) {
    std::vector<Boundary>& boundaries = outline_.boundaries;
    const char* previous_start = text_.data() + (boundaries.empty() ? 0 : boundaries.back().offset);
    const std::string_view before = trim_white_space({previous_start, after.data()});
    boundaries.push_back(Boundary{find_offset(after),
                                  static_cast<uint32_t>(after.data() - before.data() - before.size()), kind});
  }

  // The headings directly above a clause belong to it.
  void add_clause_start(std::string_view text, std::string label, bool follows_title) {
    if (!follows_title) {
      outline_.clause_starts.push_back({find_offset(text), std::move(label)});
    } else if (!label.empty()) {
      outline_.clause_starts.back().clause = std::move(label);
    }
  }

  void locate_row(Line& line) {
    const uint32_t offset = find_offset(line.text);
    while (!rows_.empty() && rows_.front().end <= offset) {
      rows_ = rows_.subspan(1);
    }
    line.row = !rows_.empty() && rows_.front().begin <= offset ? rows_.data() : nullptr;
    line.starts_row = line.row != nullptr && line.row != previous_.row;
  }

  // Returns null unless the file declares a style for the paragraph that starts with line.
  const ParagraphStyle* find_style(const Line& line) {
    const uint32_t offset = find_offset(line.text);
    while (!styled_paragraphs_.empty() && styled_paragraphs_.front().offset < offset) {
      styled_paragraphs_ = styled_paragraphs_.subspan(1);
    }
    const bool has_style = !styled_paragraphs_.empty() && styled_paragraphs_.front().offset == offset;
    return has_style ? &styled_paragraphs_.front().style : nullptr;
  }

  // Whether previous_ may be a line of an uppercase sentence that only resembles a heading.
  bool may_continue_uppercase_text(const Line& line) const {
    return previous_.is_heading && previous_.ending == Ending::kOpen &&
           (!line.follows_blank_line || line.follows_page_break) && is_uppercase(previous_.text) &&
           is_first_sentence_uppercase(line.text);
  }

  // Makes "1." below "8." the clause "8.1", if it is indented further.
  void nest_indented_clause(Line& line) {
    ClauseMarker& clause = line.clause;
    if (clause.number.size() != 1 || clause.depth != get_clause_depth(1)) {
      enclosing_clauses_.clear();
      return;
    }
    const size_t old_level_count = enclosing_clauses_.size();
    // Numbers may be aligned at the right, so that "10." starts one column before "9.".
    while (!enclosing_clauses_.empty() && enclosing_clauses_.back().indentation + 2 > line.indentation) {
      enclosing_clauses_.pop_back();
    }
    // A new level starts at 1. Centered headings differ in their indentation too.
    if (enclosing_clauses_.size() == old_level_count && old_level_count != 0 &&
        (clause.number.front() != 1 || old_level_count == kMaxClauseNestingDepth)) {
      enclosing_clauses_.pop_back();
    }
    if (!enclosing_clauses_.empty()) {
      clause.label = enclosing_clauses_.back().label + "." + clause.label;
      clause.depth = get_clause_depth(enclosing_clauses_.size() + 1);
    }
    enclosing_clauses_.push_back({line.indentation, clause.label});
  }

  // Sets line.clause if the line starts with the number of a clause.
  void find_typed_clause(Line& line, bool is_in_sentence) {
    // A short row is an item of a price list or of a table of contents.
    if (is_contents_entry(line.text) ||
        (line.row != nullptr && line.row->end - line.row->begin < kMaxWrappedLineBytes)) {
      return;
    }
    // A number may have a cell of its own.
    std::string start(line.text.substr(0, kMaxWrappedLineBytes));
    if (const size_t offset = start.find(kPhraseBarrier); offset != std::string::npos) {
      start.erase(offset, kPhraseBarrier.size());
    }
    const std::optional<ClauseMarker> marker = parse_clause_marker(start);
    if (!marker) {
      return;
    }
    const bool is_in_uppercase_text = may_continue_uppercase_text(line);
    const bool is_after_reference =
        (is_in_sentence || is_in_uppercase_text) && ends_with_reference_word(previous_.text);
    // A numbered or short line is rather a real heading, and the last one of a page may be a legend.
    const bool is_position_doubtful =
        is_in_sentence || (is_in_uppercase_text && !line.follows_page_break && previous_.clause.depth == 0 &&
                           previous_.text.size() >= kMaxPunctuatedHeadingBytes);
    if (!is_after_reference && clauses_.accept_marker(*marker, is_position_doubtful)) {
      line.clause = *marker;
      nest_indented_clause(line);
    }
  }

  void identify_line(Line& line, bool ends_paragraph) {
    const std::string_view text = line.text;
    const bool is_in_sentence = !previous_.is_heading && previous_.row == line.row &&
                                previous_.ending != Ending::kSentence && previous_.ending != Ending::kItem &&
                                (!line.follows_blank_line || line.follows_page_break);
    const ParagraphStyle* style = find_style(line);
    line.has_declared_clause = style != nullptr && style->clause_level != 0;
    if (line.has_declared_clause) {
      line.clause = {.depth = get_clause_depth(style->clause_level), .label = style->clause};
    } else {
      find_typed_clause(line, is_in_sentence);
    }
    const bool is_short = line.ending == Ending::kOpen && text.size() < kMaxWrappedLineBytes;
    if (line.starts_row || is_contents_entry(text)) {
      // The first row of a table stays with the second, and a row with one short cell is a heading.
      line.is_heading = line.starts_row && (previous_.row == nullptr || line.clause.depth != 0) &&
                        line.row->end - line.row->begin < kMaxWrappedLineBytes;
    } else if (style != nullptr && style->is_heading && text.size() < kMaxWrappedLineBytes &&
               (line.ending != Ending::kSentence || text.size() < kMaxWrappedLineBytes / 2)) {
      line.is_heading = true;
      line.clause.depth = line.clause.depth != 0 || previous_.is_heading ? line.clause.depth : 1;
    } else if (line.clause.depth != 0) {
      line.is_heading = (is_short && (ends_paragraph || text.size() < kMaxWrappedLineBytes / 2)) ||
                        (line.ending == Ending::kSentence && text.size() < kMaxPunctuatedHeadingBytes) ||
                        (line.ending == Ending::kContinued && text.size() < kMaxPunctuatedHeadingBytes);
    } else {
      const bool is_title =
          text.size() < kMaxPunctuatedHeadingBytes && (previous_.text.empty() || previous_.is_heading);
      line.is_heading = is_short && !is_in_sentence && !starts_list_item(text) &&
                        ((line.starts_paragraph() && (ends_paragraph || is_title)) ||
                         (previous_.is_heading && is_uppercase(text)));
    }
  }

  void add_line_boundary(const Line& line) {
    if (previous_.text.empty()) {
      is_title_ = line.is_heading;
      heading_ = line.clause;
      add_clause_start(line.text, line.clause.label, /*follows_title=*/false);
      return;
    }
    const bool follows_title = previous_.is_heading && is_title_;
    const bool is_sibling = line.clause.depth != 0 && !is_subordinate(line.clause, heading_);
    BoundaryKind kind = classify_line_break(line);
    if (line.clause.depth != 0) {
      kind = follows_title && !is_sibling ? BoundaryKind::kLine : BoundaryKind::kClause;
    }
    // A heading without a number belongs to the clause below it.
    const bool takes_heading = kind == BoundaryKind::kClause && line.clause.depth != 0 && !line.is_heading &&
                               subheading_index_.has_value();
    if (takes_heading) {
      Boundary& boundary = outline_.boundaries[*subheading_index_];
      boundary.kind = BoundaryKind::kClause;
      add_clause_start(text_.substr(boundary.offset), "", /*follows_title=*/false);
      kind = BoundaryKind::kLine;
    }
    const bool is_subheading = line.is_heading && line.row == nullptr && kind == BoundaryKind::kParagraph &&
                               previous_.ending == Ending::kSentence;
    subheading_index_ = is_subheading ? std::optional(outline_.boundaries.size()) : std::nullopt;
    if (kind == BoundaryKind::kClause || line.clause.depth != 0) {
      heading_ = line.clause;
      add_clause_start(line.text, line.clause.label, kind != BoundaryKind::kClause);
    }
    is_title_ = kind == BoundaryKind::kClause || follows_title;
    // Consecutive headings of one level are a table of contents, or a list. Only the last can have a text.
    if (follows_title && is_sibling && previous_.ending == Ending::kOpen) {
      if (std::exchange(is_in_heading_list_, true)) {
        Boundary& boundary = outline_.boundaries[clause_boundary_index_];
        boundary.kind = std::min<BoundaryKind>(boundary.kind, BoundaryKind::kTableRow);
      }
    } else if (kind == BoundaryKind::kClause) {
      is_in_heading_list_ = false;
    }
    if (kind == BoundaryKind::kClause) {
      clause_boundary_index_ = outline_.boundaries.size();
    }
    add_boundary(line.text, line.starts_row ? kind : limit_within_row(line, kind));
  }

  // For a line that starts no numbered clause.
  BoundaryKind classify_line_break(const Line& line) const {
    const std::string_view text = line.text;
    if (previous_.is_heading || is_rule(text)) {
      return BoundaryKind::kLine;
    }
    if (line.starts_row && previous_.row != nullptr) {
      const bool is_long = previous_.row->end - previous_.row->begin >= kMinParagraphBytes;
      return is_long ? BoundaryKind::kParagraph : BoundaryKind::kTableRow;
    }
    if (is_contents_entry(previous_.text) && is_contents_entry(text)) {
      return BoundaryKind::kTableRow;
    }
    if (!line.starts_paragraph()) {
      const auto kind = classify_running_text(previous_.ending, text);
      return kind == BoundaryKind::kSentence && previous_.text.size() >= kMaxWrappedLineBytes
                 ? BoundaryKind::kParagraph
                 : kind.value_or(BoundaryKind::kLine);
    }
    if (previous_.ending == Ending::kSentence || previous_.row != line.row) {
      const bool starts_part = line.is_heading && line.row == nullptr && is_uppercase(text);
      return starts_part ? BoundaryKind::kClause : BoundaryKind::kParagraph;
    }
    if (line.follows_page_break && previous_.ending != Ending::kItem) {
      return BoundaryKind::kLine;
    }
    const bool is_continued = previous_.ending == Ending::kContinued || starts_with_lowercase(text) ||
                              absl::ascii_isdigit(text.front());
    return is_continued ? BoundaryKind::kPhrase : BoundaryKind::kParagraph;
  }

  // A row of columns that are aligned with spaces is cut only where a clause starts.
  void add_inner_boundaries(const Line& line, bool is_aligned_row) {
    const std::string_view text = line.text;
    size_t clause_offset = line.clause.depth != 0 ? 0 : SIZE_MAX;
    int clause_depth = line.clause.depth;
    // Whether the clause may list references, from the end of its number up to scanned_offset.
    bool lists_references = false;
    size_t scanned_offset = std::min(text.find_first_not_of("0123456789."), text.size());
    for (size_t offset = 0; offset < text.size();) {
      const size_t end = offset + measure_punctuation(text, offset);
      if (end == offset) {
        ++offset;
        continue;
      }
      offset = end + measure_closing_marks(text.substr(end));
      const std::string_view after = trim_white_space(text.substr(offset));
      // Only scripts without spaces have full-width punctuation.
      const bool is_separated = after.size() < text.size() - offset || !absl::ascii_isascii(text[end - 1]);
      auto kind = is_separated && !after.empty() && measure_punctuation(after, 0) == 0
                      ? classify_running_text(classify_ending(text.substr(0, offset)), after)
                      : std::nullopt;
      // An item of a list of cross-references, such as "4.1 Fees; 4.2 Taxes", is as short as a heading.
      bool follows_item =
          kind == BoundaryKind::kPhrase && clause_offset != SIZE_MAX && !starts_with_short_item(after);
      if (follows_item && offset > scanned_offset) {
        lists_references |= may_list_references(text.substr(scanned_offset, offset - scanned_offset));
        scanned_offset = offset;
        follows_item = !lists_references;
      }
      if ((kind == BoundaryKind::kSentence || follows_item) && absl::ascii_isdigit(after.front()) &&
          line.row == nullptr && !line.has_declared_clause) {
        const auto marker = parse_clause_marker(after);
        if (marker &&
            (!marker->is_doubtful || (marker->only_resembles_price && clauses_.is_next_number(*marker))) &&
            (!follows_item || marker->depth == clause_depth) && clauses_.accept_marker(*marker, true)) {
          const bool follows_title = clause_offset != SIZE_MAX &&
                                     offset - clause_offset < kMaxPunctuatedHeadingBytes &&
                                     marker->depth > clause_depth;
          kind = follows_title ? BoundaryKind::kLine : BoundaryKind::kClause;
          add_clause_start(after, marker->label, follows_title);
          clause_offset = offset;
          clause_depth = marker->depth;
          offset = std::min(text.find_first_not_of("0123456789.", after.data() - text.data()), text.size());
          scanned_offset = offset;
          lists_references = false;
        }
      }
      if (kind && (!is_aligned_row || kind == BoundaryKind::kClause)) {
        add_boundary(after, limit_within_row(line, *kind));
      }
    }
  }

  const std::string_view text_;
  std::span<const StructuredText::TableRow> rows_;  // Those that do not end before the current line.
  std::span<const StructuredText::StyledParagraph> styled_paragraphs_;
  Outline outline_;
  ClauseSequence clauses_;
  std::vector<EnclosingClause> enclosing_clauses_;
  Line previous_;
  // Whether only headings lie between the last clause boundary and previous_, and the last one's marker.
  bool is_title_ = false;
  ClauseMarker heading_;
  size_t clause_boundary_index_ = 0;
  std::optional<size_t> subheading_index_;  // Of the boundary before previous_, if that is such a heading.
  bool is_in_heading_list_ = false;         // That boundary follows a heading without a text.
};

}  // namespace

Outline find_outline(const StructuredText& document) {
  return OutlineFinder(document).find_outline();
}

}  // namespace driftless
