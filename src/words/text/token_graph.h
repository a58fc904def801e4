// The tokens of one passage, or of successive ones, with their alternative readings.
//
// Token i leads from node i to node i + 1. A join is a further token that spans the parts of a hyphenated
// word. A skip leads over a margin or an optional symbol without any token. A jump leads from the end
// of a line of a column to its next line, and only follows a token. A phrase matches along any path.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "words/text/avx512.h"

namespace driftless {

// Raise it with each change of the tokens of any text, so that the word index is rebuilt.
inline constexpr uint32_t kTokenizerVersion = 3;
// The token of one or more successive kPhraseBarrier characters.
inline constexpr std::string_view kBarrierToken = "\x01";

using TokenNode = uint32_t;

// Offsets in code points.
struct TextRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  auto operator<=>(const TextRange&) const = default;
};

// Reuses its buffers between texts.
class TokenGraph {
 public:
  TokenGraph() = default;
  explicit TokenGraph(bool uses_avx512) : uses_avx512_(uses_avx512) {}

  void clear();
  // Appends the tokens of a stored text. No token continues from the passage before.
  void append_passage(std::string_view stored_text);
  // The same for a phrase, or for an excerpt whose columns are incomplete. It adds no jumps, and keeps
  // strokes.
  void append_excerpt(std::string_view text);
  // Replaces the tokens by those of a stored text, and returns the range of each in that text. It is slower.
  std::vector<TextRange> locate_tokens(std::string_view stored_text);

  TokenNode get_last_node() const { return static_cast<TokenNode>(token_offsets_.size() - 1); }
  // Returns the token from node to node + 1.
  std::string_view get_token(TokenNode node) const {
    return {bytes_.data() + token_offsets_[node], token_offsets_[node + 1] - token_offsets_[node]};
  }
  bool has_alternatives() const { return !joins_.empty() || !skips_.empty() || !jumps_.empty(); }
  // No path from the first node to the last has fewer tokens.
  size_t compute_min_token_count() const;

  // Calls visit(token, end_node) for each token and each join that starts at node.
  template <typename Visitor>
  void visit_tokens(TokenNode node, const Visitor& visit) const {
    if (node < get_last_node()) {
      visit(get_token(node), node + 1);
    }
    for (auto join = std::ranges::lower_bound(joins_, node, {}, &Join::begin);
         join != joins_.end() && join->begin == node; ++join) {
      visit(std::string_view(join->token), join->end);
    }
  }

  // Calls visit(token, end_node) for the tokens before `end` that may equal word or, with is_prefix, start
  // with it. It omits the joins.
  template <typename Visitor>
  void visit_similar_tokens(std::string_view word, bool is_prefix, TokenNode end,
                            const Visitor& visit) const {
    const char* const bytes = bytes_.data();
    const uint32_t* const offsets = token_offsets_.data();
    const size_t max_excess = is_prefix ? UINT32_MAX : 0;
    const char first_byte = word.front();
    for (TokenNode node = 0; node < end; ++node) {
      // One branch, which is rarely taken.
      if (static_cast<int>(bytes[offsets[node]] == first_byte) &
          static_cast<int>(offsets[node + 1] - offsets[node] - word.size() <= max_excess)) {
        visit(get_token(node), node + 1);
      }
    }
  }

  // Calls visit once with node, and with each node that skips alone reach from it or from the end of its
  // jump.
  template <typename Visitor>
  void visit_skip_closure(TokenNode node, const Visitor& visit) const {
    if (skips_.empty() && jumps_.empty()) {
      visit(node);
    } else {
      std::ranges::for_each(list_skip_closure(node), visit);
    }
  }

 private:
  class Tokenizer;

  struct Join {
    TokenNode begin = 0;
    TokenNode end = 0;
    uint32_t part_count = 0;
    std::string token;
  };
  struct Skip {
    TokenNode begin = 0;
    TokenNode end = 0;
  };

  absl::InlinedVector<TokenNode, 4> list_skip_closure(TokenNode node) const;

  bool uses_avx512_ = has_avx512_bit_instructions();
  std::vector<char> bytes_;  // It only grows, so it may extend past the last token.
  std::vector<uint32_t> token_offsets_{0};
  std::vector<Join> joins_;  // Ordered by begin.
  std::vector<Skip> skips_;  // Ordered by begin.
  std::vector<Skip> jumps_;  // Ordered by begin.
};

}  // namespace driftless
