#include "ingest/pdf/paragraph_writer.h"

#include <utf8proc.h>

#include "common/text.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr float kMinHeadingHeightRatio = 1.25F;
constexpr float kMinWrappedLineWidth = 20;  // As a multiple of its height.

// Chinese and Japanese have wide characters, and no spaces. Korean has both.
bool starts_unspaced(std::string_view text) {
  const int32_t code_point = consume_code_point(text);
  return utf8proc_charwidth(code_point) == 2 && (code_point < 0xAC00 || code_point > 0xD7FF);
}

}  // namespace

void ParagraphWriter::write_line(const PdfLine& line, float right_edge) {
  write_separator(line);
  builder_.set_page(line.page);
  append_whole_line(line, builder_);
  for (const std::string& note : line.notes) {
    builder_.add_note(note);
  }
  previous_ = &line;
  previous_right_edge_ = right_edge;
}

bool ParagraphWriter::starts_paragraph(const PdfLine& line) {
  const PdfLine& previous = *previous_;
  const float height = previous.box.get_height();
  const float pitch = (line.box.top - previous.box.top) / height;
  const bool is_in_same_column = line.page == previous.page && pitch > 0;
  const bool is_previous_full = is_full(previous, line, previous_right_edge_);
  if (is_unfinished(previous) && continues_sentence(line)) {
    line_pitch_ = is_in_same_column && is_previous_full && pitch < 3 ? pitch : line_pitch_;
    return false;
  }
  // Without spaces, a sentence wraps at the edge itself. A line with digits in another font may be higher.
  if (starts_unspaced(line.text) && is_unfinished(previous) && is_in_same_column && pitch < 2 &&
      previous.box.right + height > previous_right_edge_ &&
      previous.box.get_width() > kMinWrappedLineWidth * height) {
    return false;
  }
  return !is_previous_full || (is_in_same_column && pitch > line_pitch_ + kMinParagraphGap) ||
         height > kMinHeadingHeightRatio * line.box.get_height() ||
         line.box.get_height() > kMinHeadingHeightRatio * height;
}

void ParagraphWriter::write_separator(const PdfLine& line) {
  if (previous_ == nullptr || starts_paragraph(line)) {
    builder_.start_paragraph();
    return;
  }
  const std::string_view previous_text = previous_->text;
  if (previous_text.ends_with("\u00AD")) {
    builder_.append_text("-");  // Some writers draw a real hyphen as a soft one.
  }
  // The splitter decides whether a number at the start of a line is a clause or a reference.
  if (ends_with_any(previous_text, {"-", "\u00AD", "\u2010"}) ||
      (line.text.find(' ') != std::string::npos && parse_clause_marker(line.text))) {
    builder_.start_line();
  } else if (!starts_unspaced(line.text)) {
    builder_.append_text(" ");
  }
}

}  // namespace driftless
