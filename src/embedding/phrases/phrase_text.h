// The words of a text, in the form in which phrases are compared with them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "embedding/phrases/text_gaps.h"
#include "embedding/text/normalized_text.h"

namespace driftless {

// Reuses its buffers between texts.
class PhraseText {
 public:
  void assign(std::string_view stored_text);

  // See normalize_words().
  std::string_view get_words() const { return words_; }
  // phrase is a result of get_words().
  bool has_phrase(std::string_view phrase);

 private:
  void normalize_text(std::string_view text);
  // Sets margins_, and overwrites normalized_.
  void locate_margins(std::string_view stored_text);
  // Appends the marks that follow an unspaced character, from offset in normalized_. Returns their end.
  uint32_t append_marks(uint32_t offset);
  // In the result, begin and end are offsets of spaces in words_.
  std::vector<TextGap> find_word_gaps() const;

  NormalizedText normalized_;
  std::vector<MarginRange> margins_;  // With offsets in normalized_.
  std::string words_;
  // For each run of normalized_, and for the end, the offset of the preceding space in words_.
  std::vector<uint32_t> space_offsets_;
  std::optional<std::vector<TextGap>> gaps_;  // Found on first use.
};

}  // namespace driftless
