// Tells the mark of a typed note from an exponent by its note, which starts with the same raised number.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "ingest/structured_text.h"

namespace driftless {

// Each mark satisfies is_note_mark(). Offsets are in StructuredText::text, and ascend from call to call.
class TypedNotes {
 public:
  // For each raised number within a line.
  void count_mark(std::string_view mark);
  // For one of those that may be a part of a quantity. The range includes the space before it.
  void add_ambiguous_mark(std::string_view mark, uint32_t begin_offset, uint32_t end_offset);
  // For a raised number that starts a line.
  void add_label(std::string_view mark, uint32_t end_offset);

  // Any other ambiguous mark than those below may still refer to a later line that starts with its number.
  // Returns each sentence of text that has such a mark, without any of them and without the marks below.
  std::vector<std::string> list_sentences_without_marks(std::string_view text) const;

  // Removes from document each ambiguous mark whose number exactly one later note has, and no other mark.
  // Returns those marks.
  std::vector<std::string> remove_marks(StructuredText& document) const;

 private:
  struct NumberUse {
    size_t mark_count = 0;
    size_t label_count = 0;
    uint32_t label_end_offset = 0;
  };
  struct AmbiguousMark {
    std::string text;
    uint32_t begin_offset = 0;
    uint32_t end_offset = 0;
  };

  bool has_note(const AmbiguousMark& mark, std::string_view text) const;

  absl::flat_hash_map<std::string, NumberUse> uses_;  // By number.
  std::vector<AmbiguousMark> ambiguous_marks_;
};

}  // namespace driftless
