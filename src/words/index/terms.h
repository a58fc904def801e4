// The terms of the word index. Each follows every path of a passage's TokenGraph.
#pragma once

#include <bit>
#include <cstddef>
#include <string>
#include <string_view>

namespace driftless {

// The first byte of a term. The values are part of the format.
enum class WordTermKind : char {
  kLastWord = 'e',
  kIndexed = 'i',  // Every passage of the segment has it.
  kLength = 'l',   // One byte follows: the bit width of TokenGraph::compute_min_token_count().
  // Two successive words, with a space between them. See min_pair_passage_count. Instead of offsets, its list
  // has ranks among the passages with both words.
  kPair = 'p',
  kFirstWord = 's',
  kWord = 'w',
};

// A longer passage has no length term.
inline constexpr size_t kMaxLengthTermTokenCount = 255;

inline std::string make_term(WordTermKind kind, std::string_view text = {}) {
  return static_cast<char>(kind) + std::string(text);
}

inline std::string make_pair_term(std::string_view first_word, std::string_view second_word) {
  return make_term(WordTermKind::kPair, first_word).append(" ").append(second_word);
}

inline std::string make_length_term(size_t token_count) {
  return make_term(WordTermKind::kLength) + static_cast<char>(std::bit_width(token_count));
}

}  // namespace driftless
