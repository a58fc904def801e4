#include "ingest/splitting/boundaries.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "common/text.h"
#include "ingest/splitting/cell_tables.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/line_spacing.h"
#include "ingest/splitting/page_layout.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// A longer line is a whole paragraph of text that is not wrapped.
constexpr size_t kMaxWrappedLineBytes = 120;
// The size of a heading that ends with a point, such as "7.1 Notices."
constexpr size_t kMaxPunctuatedHeadingBytes = 40;

// A line outside the page margins.
struct BodyLine {
  const LayoutLine* layout = nullptr;
  Ending ending = Ending::kSentence;
  bool follows_page_break = false;
  ClauseMarker clause;      // Its depth is zero unless the line starts a clause.
  bool is_heading = false;  // Also the first row of a table, and a rule below either.

  bool is_in_table() const { return layout->kind != LineKind::kText; }
  bool starts_paragraph() const { return layout->starts_paragraph || follows_page_break; }
};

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

class BoundaryFinder {
 public:
  BoundaryFinder(std::string_view document, SplitRules rules, std::span<const MarginRange> margins)
      : document_(document), rules_(rules), lines_(analyze_layout(document, margins)) {
    if (rules == SplitRules::kCurrent) {
      mark_cell_tables(lines_);
      join_double_spaced_lines(lines_);
    }
  }

  std::vector<Boundary> find_all_boundaries() && {
    bool follows_margin = false;
    for (size_t index = 0; index < lines_.size(); ++index) {
      const LayoutLine& layout = lines_[index];
      if (layout.kind == LineKind::kPageMargin) {
        follows_margin = true;
        add_boundary(layout.text, BoundaryKind::kLine);
        continue;
      }
      BodyLine line{&layout, classify_ending(layout.text),
                    std::exchange(follows_margin, false) || layout.starts_page};
      identify_line(line, index + 1 == lines_.size() || lines_[index + 1].starts_paragraph ||
                              lines_[index + 1].kind == LineKind::kRule);
      add_line_boundary(line);
      // A line that exceeds a passage has to be cut even in a table.
      if (!line.is_in_table() ||
          (rules_ == SplitRules::kCurrent && layout.text.size() > kMaxSplitPassageBytes)) {
        add_inner_boundaries(line);
      }
      line.is_heading |= layout.kind == LineKind::kRule && previous_.is_heading && !line.starts_paragraph();
      previous_ = std::move(line);
    }
    return std::move(boundaries_);
  }

 private:
  std::optional<ClauseMarker> find_clause_marker(std::string_view text) const {
    const std::optional<ClauseMarker> marker = parse_clause_marker(text);
    return marker && marker->is_reference && rules_ == SplitRules::kCurrent ? std::nullopt : marker;
  }

  void add_boundary(std::string_view after, BoundaryKind kind) {
    const char* previous_start = document_.data() + (boundaries_.empty() ? 0 : boundaries_.back().offset);
    const std::string_view before = trim_white_space({previous_start, after.data()});
    boundaries_.push_back(Boundary{static_cast<uint32_t>(after.data() - document_.data()),
                                   static_cast<uint32_t>(after.data() - before.data() - before.size()),
                                   kind});
  }

  // Whether a page break before line may interrupt a sentence in a table's row.
  bool may_continue_row(const BodyLine& line) const {
    return rules_ == SplitRules::kCurrent && line.follows_page_break && previous_.layout != nullptr &&
           previous_.is_in_table() && previous_.layout->kind != LineKind::kRule &&
           (previous_.ending == Ending::kOpen || previous_.ending == Ending::kContinued ||
            starts_with_lowercase(line.layout->text));
  }

  // Whether previous_ may be a line of an uppercase sentence that only resembles a heading.
  bool may_continue_uppercase_text(const BodyLine& line) const {
    return rules_ == SplitRules::kCurrent && previous_.is_heading && previous_.ending == Ending::kOpen &&
           (!line.layout->starts_paragraph || line.follows_page_break) &&
           is_uppercase(previous_.layout->text) && is_first_sentence_uppercase(line.layout->text);
  }

  void identify_line(BodyLine& line, bool ends_paragraph) {
    const std::string_view text = line.layout->text;
    if (line.is_in_table()) {
      line.is_heading = line.layout->kind == LineKind::kTableRow &&
                        (previous_.layout == nullptr || !previous_.is_in_table());
      return;
    }
    const bool is_in_sentence = previous_.layout != nullptr && !previous_.is_heading &&
                                !previous_.is_in_table() && previous_.ending != Ending::kSentence &&
                                previous_.ending != Ending::kItem &&
                                (!line.layout->starts_paragraph || line.follows_page_break);
    if (const auto marker = find_clause_marker(text)) {
      const bool is_in_uppercase_text = may_continue_uppercase_text(line);
      const bool is_after_reference = (is_in_sentence || is_in_uppercase_text || may_continue_row(line)) &&
                                      ends_with_reference_word(previous_.layout->text);
      // A numbered or short line is rather a real heading, and the last one of a page may be a legend.
      const bool is_position_doubtful =
          is_in_sentence ||
          (is_in_uppercase_text && !line.follows_page_break && previous_.clause.depth == 0 &&
           previous_.layout->text.size() >= kMaxPunctuatedHeadingBytes);
      if (!is_after_reference && clauses_.accept_marker(*marker, is_position_doubtful)) {
        line.clause = *marker;
      }
    }
    const bool is_short = line.ending == Ending::kOpen && text.size() < kMaxWrappedLineBytes;
    if (line.clause.depth != 0) {
      line.is_heading = (is_short && (ends_paragraph || text.size() < kMaxWrappedLineBytes / 2)) ||
                        (line.ending == Ending::kSentence && text.size() < kMaxPunctuatedHeadingBytes);
    } else {
      const bool is_title =
          text.size() < kMaxPunctuatedHeadingBytes && (previous_.layout == nullptr || previous_.is_heading);
      line.is_heading = is_short && !is_in_sentence && !starts_list_item(text) &&
                        ((line.starts_paragraph() && (ends_paragraph || is_title)) ||
                         (previous_.is_heading && is_uppercase(text)));
    }
  }

  void add_line_boundary(const BodyLine& line) {
    if (previous_.layout == nullptr) {
      is_title_ = line.is_heading;
      heading_ = line.clause;
      return;
    }
    const bool follows_title = previous_.is_heading && is_title_;
    const bool is_sibling = line.clause.depth != 0 && !is_subordinate(line.clause, heading_);
    BoundaryKind kind = classify_line_break(line);
    if (line.clause.depth != 0) {
      kind = follows_title && !is_sibling ? BoundaryKind::kLine : BoundaryKind::kClause;
    }
    // Consecutive headings of one level are a table of contents, or a list. Only the last can have a text.
    if (follows_title && is_sibling && previous_.ending == Ending::kOpen) {
      if (std::exchange(is_in_heading_list_, true)) {
        boundaries_[clause_boundary_index_].kind = BoundaryKind::kTableRow;
      }
    } else if (kind == BoundaryKind::kClause) {
      is_in_heading_list_ = false;
    }
    if (kind == BoundaryKind::kClause) {
      clause_boundary_index_ = boundaries_.size();
    }
    if (kind == BoundaryKind::kClause || line.clause.depth != 0) {
      heading_ = line.clause;
    }
    is_title_ = kind == BoundaryKind::kClause || follows_title;
    add_boundary(line.layout->text, kind);
  }

  // For a line that starts no numbered clause.
  BoundaryKind classify_line_break(const BodyLine& line) const {
    const std::string_view text = line.layout->text;
    if (previous_.is_heading) {
      return BoundaryKind::kLine;
    }
    if (line.is_in_table() && previous_.is_in_table()) {
      if (line.layout->kind != LineKind::kTableRow) {
        return BoundaryKind::kLine;
      }
      return (line.starts_paragraph() && !may_continue_row(line)) || previous_.layout->kind == LineKind::kRule
                 ? BoundaryKind::kSeparatedTableRow
                 : BoundaryKind::kTableRow;
    }
    if (!line.starts_paragraph()) {
      const auto kind = classify_running_text(previous_.ending, text);
      return kind == BoundaryKind::kSentence && previous_.layout->text.size() >= kMaxWrappedLineBytes
                 ? BoundaryKind::kParagraph
                 : kind.value_or(BoundaryKind::kLine);
    }
    if (may_continue_row(line) && !line.is_heading) {
      return BoundaryKind::kLine;
    }
    if (previous_.ending == Ending::kSentence || previous_.is_in_table()) {
      return line.is_heading && is_uppercase(text) ? BoundaryKind::kClause : BoundaryKind::kParagraph;
    }
    if (line.follows_page_break && previous_.ending != Ending::kItem) {
      return BoundaryKind::kLine;
    }
    const bool is_continued = previous_.ending == Ending::kContinued || starts_with_lowercase(text) ||
                              absl::ascii_isdigit(text.front());
    return is_continued ? BoundaryKind::kPhrase : BoundaryKind::kParagraph;
  }

  void add_inner_boundaries(const BodyLine& line) {
    const std::string_view text = line.layout->text;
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
      bool follows_item = kind == BoundaryKind::kPhrase && rules_ == SplitRules::kCurrent &&
                          clause_offset != SIZE_MAX && !starts_with_short_item(after);
      if (follows_item && offset > scanned_offset) {
        lists_references |= may_list_references(text.substr(scanned_offset, offset - scanned_offset));
        scanned_offset = offset;
        follows_item = !lists_references;
      }
      if ((kind == BoundaryKind::kSentence || follows_item) && absl::ascii_isdigit(after.front())) {
        const auto marker = find_clause_marker(after);
        if (marker && !marker->is_doubtful && (!follows_item || marker->depth == clause_depth) &&
            clauses_.accept_marker(*marker, true)) {
          const bool follows_title = clause_offset != SIZE_MAX &&
                                     offset - clause_offset < kMaxPunctuatedHeadingBytes &&
                                     marker->depth > clause_depth;
          kind = follows_title ? BoundaryKind::kLine : BoundaryKind::kClause;
          clause_offset = offset;
          clause_depth = marker->depth;
          offset = std::min(text.find(' ', after.data() - text.data()), text.size());
          scanned_offset = offset;
          lists_references = false;
        }
      }
      if (kind) {
        add_boundary(after, *kind);
      }
    }
  }

  const std::string_view document_;
  const SplitRules rules_;
  std::vector<LayoutLine> lines_;
  std::vector<Boundary> boundaries_;
  ClauseSequence clauses_;
  BodyLine previous_;
  // Whether only headings lie between the last clause boundary and previous_, and the last one's marker.
  bool is_title_ = false;
  ClauseMarker heading_;
  size_t clause_boundary_index_ = 0;
  bool is_in_heading_list_ = false;  // That boundary follows a heading without a text.
};

}  // namespace

std::vector<Boundary> find_boundaries(std::string_view document, SplitRules rules,
                                      std::span<const MarginRange> margins) {
  return BoundaryFinder(document, rules, margins).find_all_boundaries();
}

}  // namespace driftless
