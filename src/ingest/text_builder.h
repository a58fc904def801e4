// Assembles a StructuredText from a reader's events.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string_view>

#include "common/result.h"
#include "ingest/structured_text.h"
#include "ingest/typed_notes.h"

namespace driftless {

// True for superscript text that may refer to a note, such as "12", "3,4" or "*".
bool is_note_mark(std::string_view text);
// True if a number after text would be an exponent, as in "10" or "m".
bool ends_with_base(std::string_view text);

// A separator or a style takes effect with the next character that is no white space, so an empty paragraph,
// cell or row leaves no trace.
class TextBuilder {
 public:
  // Each run of white space and control characters becomes one space. Drops invalid bytes and soft hyphens.
  void append_text(std::string_view text);
  // Joins an ordinal's suffix to its number, moves the mark of a note into the last margin, and makes
  // anything else its own word.
  void append_superscript(std::string_view text);
  // Joins text to the word before it, unless that would lengthen a number.
  void append_subscript(std::string_view text);
  // Successive calls within a paragraph give one note, so that the sentence reads as amended.
  void append_struck_text(std::string_view text);
  // Requests a space, unless punctuation follows that separates the words anyway.
  void end_word();

  void start_line();
  void start_paragraph(ParagraphStyle style = {});
  void set_page(uint32_t page);

  // Rows may nest, and only the outermost is recorded. Each cell has a phrase barrier on both sides.
  void start_row();
  void end_cell();
  void end_row();
  // Ends the paragraph, and lets no phrase continue into the next one.
  void add_barrier();

  // text is the text of another builder. A margin that equals an earlier one is ignored.
  void add_note(std::string text);
  void add_margin(std::string text);
  // Stores another reading of an ambiguous line or sentence as a margin, so that phrases match both.
  void add_alternative_text(std::string_view text);
  // Appends the text of another file as paragraphs, with its notes and margins, and without its pages.
  void append_document(const StructuredText& document);
  // Both only record text. See StructuredText.
  void add_omitted_text(std::string_view text);
  void record_added_text(std::string_view text);
  // flatten_text() discards it.
  std::string_view get_added_text() const { return result_.added_text; }

  // The text so far, without notes and margins. Any other call invalidates it.
  std::string_view get_text() const { return result_.text; }

  // True once the texts exceed kMaxDocumentBytes. Further text is ignored, so a reader may stop.
  bool is_too_large() const;
  // Fails if is_too_large(). The text is empty if there was only white space.
  [[nodiscard]] Result<StructuredText> finish_text() &&;
  // Returns the text, its notes and its margins as one text, without structure.
  std::string flatten_text() &&;

 private:
  // In ascending order of precedence.
  enum class Separator : uint8_t { kNone, kWordEnd, kSpace, kLine, kParagraph, kCell, kRow };

  void request_separator(Separator separator);
  void append_barrier();
  void apply_pending_events(std::string_view next_text);
  void end_struck_text();
  void end_note_mark(std::string_view next_text);
  void add_note_mark(std::string_view mark);
  uint32_t get_offset() const { return static_cast<uint32_t>(result_.text.size()); }

  StructuredText result_;
  absl::flat_hash_set<std::string> margin_texts_;
  size_t note_bytes_ = 0;
  std::string struck_text_;
  std::string pending_mark_;  // Until the next text shows whether it is a numerator.
  std::string note_marks_;
  TypedNotes typed_notes_;
  Separator pending_separator_ = Separator::kNone;
  std::optional<ParagraphStyle> pending_style_;
  uint32_t pending_page_ = 0;
  size_t row_depth_ = 0;
  std::optional<uint32_t> row_begin_;  // Set once the outermost row has text.
};

}  // namespace driftless
