#include "embedding/text/feature_extractor.h"

#include <utility>

#include "common/hash.h"
#include "embedding/kernel_dispatch.h"
#include "embedding/prefetch.h"
#include "embedding/split_mix.h"

namespace driftless {

TextAnalysis FeatureExtractor::analyze_text(const TokenizerSettings& settings, std::string_view text,
                                            EmbeddingKernel kernel) {
  look_up_tokens(settings, text, kernel);
  look_up_pairs();
  return finish_analysis();
}

void FeatureExtractor::look_up_tokens(const TokenizerSettings& settings, std::string_view text,
                                      EmbeddingKernel kernel) {
  settings_ = &settings;
  text_ = text;
  kernel_ = kernel;
  analysis_ = {.tokens = tokenizer_.split_text(settings, text, kernel)};
  uint32_t* slot_indexes = grow_buffer(slot_indexes_, analysis_.tokens.size());
  run_with_kernel(kernel, [&](auto /*register_size*/) {
    settings.vocabulary->prefetch_slots(analysis_.tokens, slot_indexes);
  });
}

void FeatureExtractor::look_up_pairs() {
  const Vocabulary& vocabulary = *settings_->vocabulary;
  grow_buffer(rows_, 3 * analysis_.tokens.size() + 1);
  run_with_kernel(kernel_, [&](auto /*register_size*/) {
    vocabulary.read_rows(analysis_.tokens, slot_indexes_.data(), rows_.data());
    const std::span<const ContentWord> words = find_content_words();
    if (vocabulary.has_content_terms()) {
      analysis_.pairs = find_pairs(words);
      vocabulary.prefetch_slots(analysis_.pairs, slot_indexes_.data());
    }
  });
}

TextAnalysis FeatureExtractor::finish_analysis() {
  const Vocabulary& vocabulary = *settings_->vocabulary;
  const std::span<const Token> tokens = analysis_.tokens;
  const std::span<const WordPair> pairs = analysis_.pairs;
  const std::span<const uint32_t> unknown_tokens(unknown_tokens_.data(), unknown_token_count_);
  uint32_t* rows = rows_.data();
  vocabulary.read_rows(pairs, slot_indexes_.data(), rows + tokens.size());
  for (const uint32_t index : unknown_tokens) {
    rows[index] = vocabulary.get_hashed_word_row(tokens[index].key);
  }
  const std::span<const uint32_t> stemmed_tokens =
      unknown_tokens.first(settings_->stem_length == 0 ? 0 : unknown_tokens.size());
  uint32_t* next_row = rows + tokens.size() + pairs.size();
  for (const uint32_t index : stemmed_tokens) {
    const uint64_t key = tokens[index].stem_key;
    // Hashed rows lie between the vocabulary's rows and kNoRow.
    *next_row++ = std::min(vocabulary.find_row(key), vocabulary.get_hashed_stem_row(key));
  }
  if (!vocabulary.has_content_terms()) {
    // Counts each compound twice. Otherwise "non-exclusive" would be as near to "exclusive" as to
    // "nonexclusive".
    for (const uint32_t index : stemmed_tokens) {
      *next_row = rows[index];
      next_row += (tokens[index].flags & Token::kCompound) != 0;
    }
  }
  if (tokens.empty()) {
    *next_row++ = vocabulary.get_hashed_word_row(mix_bits(hash_bytes(text_)));
  }
  for (const uint32_t row : std::span(rows, next_row)) {
    prefetch_cache_line(&occurrence_counts_[row]);
  }
  return {tokens, pairs, stemmed_tokens, {rows, next_row}};
}

// The loops below store each element and then advance their output by a condition, because a branch on it
// would be mispredicted every few tokens.
std::span<const FeatureExtractor::ContentWord> FeatureExtractor::find_content_words() {
  static_assert(Token::kStartsPhrase >= kMaxPairDistance);
  const std::span<const Token> tokens = analysis_.tokens;
  const uint32_t stop_word_count = settings_->vocabulary->get_stop_word_count();
  uint32_t* rows = rows_.data();
  ContentWord* words = grow_buffer(content_words_, tokens.size());
  uint32_t* unknown_tokens = grow_buffer(unknown_tokens_, tokens.size());
  size_t word_count = 0;
  size_t unknown_count = 0;
  uint32_t position = 0;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const uint32_t row = rows[index];
    const uint32_t flags = tokens[index].flags;
    position += 1 + (flags & Token::kStartsPhrase);
    words[word_count] = {static_cast<uint32_t>(index), position};
    word_count += row >= stop_word_count;
    unknown_tokens[unknown_count] = index;
    unknown_count += row >= Vocabulary::kNoRow;
    if ((flags & Token::kCompound) == 0) [[likely]] {
      continue;
    }
    if (row == Vocabulary::kNoRow) {  // Its parts form the pairs instead.
      --word_count;
      --position;
      continue;
    }
    while (index + 1 < tokens.size() && (tokens[index + 1].flags & Token::kPart) != 0) {
      rows[++index] = Vocabulary::kNoRow;
    }
  }
  unknown_token_count_ = unknown_count;
  return {words, word_count};
}

std::span<const WordPair> FeatureExtractor::find_pairs(std::span<const ContentWord> words) {
  const std::span<const Token> tokens = analysis_.tokens;
  WordPair* pair = grow_buffer(pairs_, words.size());
  ContentWord previous = {0, 0};  // Too distant for a pair, as the first token starts a phrase.
  uint64_t previous_stem_key = 0;
  for (const ContentWord word : words) {
    const uint64_t stem_key = tokens[word.index].stem_key;
    *pair = {compute_pair_key(previous_stem_key, stem_key), previous.index, word.index};
    pair += word.position - previous.position <= kMaxPairDistance;
    previous = word;
    previous_stem_key = stem_key;
  }
  return {pairs_.data(), pair};
}

std::span<const Feature> FeatureExtractor::count_occurrences(std::span<const uint32_t> rows) {
  Feature* output = grow_buffer(features_, rows.size());
  uint8_t* counts = occurrence_counts_.data();
  counts[Vocabulary::kNoRow] = kMaxOccurrenceCount;
  for (const uint32_t row : rows) {
    const uint8_t count = counts[row];
    counts[row] = count + (count < kMaxOccurrenceCount);
    output->row = row;
    output += count == 0;
  }
  const std::span<Feature> features(features_.data(), output);
  for (Feature& feature : features) {
    feature.occurrence_count = std::exchange(counts[feature.row], 0);
  }
  return features;
}

std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text,
                                          EmbeddingKernel kernel) {
  thread_local FeatureExtractor extractor;
  return extractor.count_occurrences(extractor.analyze_text(settings, text, kernel).rows);
}

}  // namespace driftless
