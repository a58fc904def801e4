// Splits text into tokens. docs/internals/model-specification.md specifies the rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "embedding/text/normalized_text.h"
#include "embedding/text/plain_words.h"
#include "embedding/text/vocabulary.h"

namespace driftless {

struct TokenizerSettings {
  static constexpr uint32_t kMaxPrefixLength = 8;

  // Longer words are truncated to this many code points, unless they end with a digit. Zero keeps them whole.
  uint32_t max_word_length = 0;
  // The code points of a word that form its stem. With zero, a word outside the vocabulary has no stem row.
  uint32_t stem_length = 0;
  // Whether the rules of word_rules.h apply. Otherwise each run of word characters is a word.
  bool joins_runs = true;
  bool folds_ascii_case = true;
  // For Vocabulary::create.
  uint64_t key_mask = kLongKeyMask;
  std::shared_ptr<const CharacterTable> characters;
  std::shared_ptr<const Vocabulary> vocabulary;
};

// Returns the settings that a model format implies, without characters and a vocabulary.
TokenizerSettings get_format_settings(uint32_t format_version);

// spelling is normalized UTF-8. The bits of a key are uniformly distributed.
uint64_t compute_token_key(std::string_view spelling);

// Called before each stage of a computation, so that the caller can spread its prefetches over that time.
using StageCallback = absl::FunctionRef<void()>;
inline void ignore_stage() {}

// Reuses its buffers, so each result is valid until the next text is split.
class Tokenizer {
 public:
  static constexpr size_t kStageCount = 3;

  TokenColumns split_into_columns(const TokenizerSettings& settings, std::string_view text,
                                  EmbeddingKernel kernel, StageCallback on_stage);
  std::span<const Token> split_text(const TokenizerSettings& settings, std::string_view text,
                                    EmbeddingKernel kernel = get_fastest_embedding_kernel());

  // Incomplete for a token of 64 KiB or more.
  std::string_view get_spelling(const Token& token) const;

 private:
  // Each takes and returns a pointer into the run boundaries, and consumes the runs between the two.
  template <size_t Bytes>
  const uint32_t* append_plain_words(const uint32_t* run);
  const uint32_t* append_unspaced_character(const uint32_t* run);
  const uint32_t* append_joined_words(const uint32_t* run);

  void append_token(const Token& token);
  // Returns the token that is spelled by rewritten_ from offset to its end.
  Token create_token(size_t offset, uint16_t flags) const;

  const TokenizerSettings* settings_ = nullptr;
  NormalizedText normalized_;
  PlainWords plain_words_;
  // The spellings of all tokens but plain words.
  std::string rewritten_;
  // The fields of TokenColumns.
  std::vector<uint64_t> keys_;
  std::vector<uint64_t> stem_keys_;
  std::vector<uint64_t> descriptors_;
  size_t token_count_ = 0;
  std::vector<uint32_t> compound_indexes_;
  size_t unspaced_count_ = 0;
  std::vector<Token> parts_;   // Of the current compound.
  std::vector<Token> tokens_;  // The result of split_text.
  // The flags that the separator after the last token gives to the next.
  uint16_t pending_flags_ = 0;
};

}  // namespace driftless
