// Joins the lines of a PDF into paragraphs.
#pragma once

#include "ingest/pdf/page_lines.h"
#include "ingest/text_builder.h"

namespace driftless {

// A hyphen at the end of a line keeps its line break, so that a phrase matches with and without it.
class ParagraphWriter {
 public:
  // line_pitch is as from measure_line_pitch(), and is updated from the lines.
  explicit ParagraphWriter(TextBuilder& builder, float line_pitch = 1.1F)
      : builder_(builder), line_pitch_(line_pitch) {}

  // right_edge is that of the text around line, which must stay valid until the next call.
  void write_line(const PdfLine& line, float right_edge);
  // The next line starts a paragraph.
  void end_paragraph() { previous_ = nullptr; }
  // Null at the start of a paragraph.
  const PdfLine* get_previous_line() const { return previous_; }

 private:
  bool starts_paragraph(const PdfLine& line);
  void write_separator(const PdfLine& line);

  TextBuilder& builder_;
  float line_pitch_;
  const PdfLine* previous_ = nullptr;
  float previous_right_edge_ = 0;
};

}  // namespace driftless
