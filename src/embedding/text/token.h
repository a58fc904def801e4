// The output of the tokenizer.
#pragma once

#include <array>
#include <cstdint>

#include "embedding/text/normalized_text.h"

namespace driftless {

struct Token {
  enum Flag : uint16_t {
    kStartsSentence = 1,
    kCompound = 2,      // The concatenation of the kPart tokens that follow.
    kStartsPhrase = 4,  // Forms no word pair with an earlier token.
    kPart = 8,
    kUnspaced = 16,
    kBigram = 32,  // Of the two kUnspaced tokens before it.
  };

  uint64_t key;
  uint64_t stem_key;
  uint32_t spelling_offset;
  uint16_t spelling_size;
  uint16_t flags;

  // True for a character of a script without spaces, and for a pair of them.
  bool is_unspaced() const { return (flags & (kUnspaced | kBigram)) != 0; }
  // False for a token that only combines others.
  bool has_own_position() const { return (flags & (kCompound | kBigram)) == 0; }
};

// The flags that a separator gives to a token, if it is directly before it or directly after the previous
// one.
inline constexpr std::array<uint8_t, 256> kSeparatorFlags = [] {
  std::array<uint8_t, 256> flags{};
  for (const char separator : {',', '(', ')', kUnspacedBegin, kUnspacedEnd}) {
    flags[separator] = Token::kStartsPhrase;
  }
  for (const char separator : {'.', ';', ':', '!', '?', '"'}) {
    flags[separator] = Token::kStartsPhrase | Token::kStartsSentence;
  }
  return flags;
}();

}  // namespace driftless
