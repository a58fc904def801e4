// A document's text in reading order, with the structure that its file declares. Readers produce it, and the
// splitter consumes it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/passages/stored_text.h"

namespace driftless {

// What a file declares about a paragraph.
struct ParagraphStyle {
  std::string clause;    // The number of the clause that starts here, as it is cited.
  int clause_level = 0;  // 1 for a top-level clause. 0 if and only if clause is empty.
  bool is_heading = false;
};

// All offsets are byte offsets in text, and ascend within their list.
struct StructuredText {
  struct PageStart {
    uint32_t offset = 0;
    uint32_t page = 0;
  };
  struct StyledParagraph {
    uint32_t offset = 0;
    ParagraphStyle style;
  };
  struct TableRow {
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  // A footnote, a text box or a page margin.
  struct Note {
    uint32_t offset = 0;  // The end of the text that refers to it.
    std::string text;
  };

  // Valid UTF-8. Lines end with LF or a form feed, and a blank line ends a paragraph.
  std::string text;
  std::vector<PageStart> page_starts;  // Empty if the pages are unknown.
  std::vector<StyledParagraph> styled_paragraphs;
  std::vector<TableRow> table_rows;  // They do not overlap.
  std::vector<Note> notes;
  std::vector<Note> margins;                // The distinct headers and footers.
  std::vector<MarginRange> inline_margins;  // The headers, footers and links in text that a phrase may skip.
  // What the file does not show, and the reader of release 0.3.0 stored, such as a disabled header.
  std::string omitted_text;
  // What the members above have, and that reader did not store, such as a drop-down's value. If either list
  // is incomplete, a sync keeps the text that the release has stored.
  std::string added_text;
};

}  // namespace driftless
