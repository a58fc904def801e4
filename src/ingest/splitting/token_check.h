// Tests with the tokenizer of text conditions whether a step of splitting would change a match.
#pragma once

#include <string_view>
#include <vector>

#include "words/text/token_graph.h"

namespace driftless {

// Reuses its buffers between calls.
class TokenCheck {
 public:
  // Whether the valid UTF-8 text keeps its tokens, joins and skips if it becomes two passages at offset,
  // which is between two characters. Only the text near offset is read.
  bool is_safe_cut(std::string_view text, size_t offset);

  // Returns for each offset in text, and for its end, whether it is within a token or a join.
  std::vector<bool> mark_word_interiors(std::string_view text);

  bool has_same_tokens(std::string_view text, std::string_view changed_text);

 private:
  TokenGraph original_;
  TokenGraph changed_;
};

}  // namespace driftless
