// Groups the words of a page into lines.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "ingest/pdf/word_boxes.h"
#include "ingest/text_builder.h"

namespace driftless {

// What a gap exceeds the line pitch by, as a fraction of the text's height, if it ends a paragraph.
constexpr float kMinParagraphGap = 0.25F;
// Between two cells or columns, in the same unit.
constexpr float kMinCellGap = 0.65F;

// The words of one row within one column or cell.
struct PdfLine {
  struct Superscript {
    uint32_t offset = 0;  // In text.
    std::string text;
  };

  std::string text;  // Not blank, and without superscripts.
  std::vector<Superscript> superscripts;
  PageBox box;  // Its top and bottom are those of most of its text.
  float first_word_width = 0;
  uint32_t page = 0;
  std::vector<std::string> notes;  // The footnotes to which it refers.
};

struct PdfPage {
  float height = 0;
  std::vector<PdfLine> lines;                  // In the order in which the file draws them.
  std::vector<std::string> margins;            // Texts that are not among the lines.
  std::vector<std::string> alternative_texts;  // See TextBuilder::add_alternative_text().
  std::string moved_text;                      // The characters that release 0.3.0 stored in another order.
  std::string added_text;                      // The superscripts of its notes that release 0.3.0 dropped.
};

PdfPage group_page_lines(PageWords words, uint32_t page_number);

// The text of line with its superscripts.
std::string format_whole_line(const PdfLine& line);
void append_whole_line(const PdfLine& line, TextBuilder& builder);

// True for "8.1", "(a)", "iv." and a bullet.
bool is_list_label(std::string_view word);

// Whether line starts with a lowercase letter that is no label, and so continues a sentence.
bool continues_sentence(const PdfLine& line);
// Whether line ends with neither a sentence nor an item of a list.
bool is_unfinished(const PdfLine& line);
// Whether the first word of next would not have fitted into line before right_edge.
bool is_full(const PdfLine& line, const PdfLine& next, float right_edge);

}  // namespace driftless
