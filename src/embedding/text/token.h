// The output of the tokenizer.
#pragma once

#include <array>
#include <cstdint>
#include <span>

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

// A descriptor holds the spelling_offset, the spelling_size and the flags of a Token, from its lowest bit on.
inline constexpr int kDescriptorSizeShift = 32;
inline constexpr int kDescriptorFlagsShift = 48;

constexpr uint64_t get_descriptor_bit(Token::Flag flag) {
  return uint64_t{flag} << kDescriptorFlagsShift;
}

// A view of a text's tokens with an array for each field, so that a register holds one field of several.
// kMaxLaneCount readable elements follow each array.
struct TokenColumns {
  const uint64_t* keys = nullptr;
  const uint64_t* stem_keys = nullptr;
  const uint64_t* descriptors = nullptr;
  size_t token_count = 0;
  std::span<const uint32_t> compound_indexes;  // Of the tokens with kCompound.
  size_t unspaced_count = 0;                   // Of the tokens for which is_unspaced() holds.

  size_t size() const { return token_count; }
  Token operator[](size_t index) const {
    const uint64_t descriptor = descriptors[index];
    return {keys[index], stem_keys[index], static_cast<uint32_t>(descriptor),
            static_cast<uint16_t>(descriptor >> kDescriptorSizeShift),
            static_cast<uint16_t>(descriptor >> kDescriptorFlagsShift)};
  }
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
