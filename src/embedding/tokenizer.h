// Splits text into tokens and hashes them to rows of the weight table.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "embedding/character_table.h"

namespace driftless {

inline constexpr size_t kRowCount = 65536;
inline constexpr uint32_t kMaxOccurrenceCount = 32;

struct TokenizerSettings {
  static constexpr uint32_t kMaxWordLengthLimit = 8;

  // Longer words are truncated to this many code points, unless they end with an ASCII digit.
  uint32_t max_word_length = 7;
  bool folds_ascii_case = true;
  std::shared_ptr<const CharacterTable> characters;
};

struct Feature {
  uint16_t row;
  uint16_t occurrence_count;  // From 1 to kMaxOccurrenceCount.
};

// token is normalized UTF-8.
uint16_t compute_token_row(std::string_view token);

// Returns the distinct features of text. A text without tokens has one feature, the hash of its bytes.
// The result is valid until the calling thread's next call.
std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text);

}  // namespace driftless
