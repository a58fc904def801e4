#include "embedding/text/feature_extractor.h"

#include <utility>

#include "common/hash.h"
#include "embedding/split_mix.h"

namespace driftless {

// Each loop stores an element and then advances its output by a condition, because a branch on whether a
// word is a stop word, or a pair is in the vocabulary, would be mispredicted every few tokens.
TextAnalysis FeatureExtractor::analyze_text(const TokenizerSettings& settings, std::string_view text) {
  const Vocabulary& vocabulary = *settings.vocabulary;
  const std::span<const Token> tokens = tokenizer_.split_text(settings, text);
  RowOccurrence* occurrence = grow_buffer(occurrences_, 3 * tokens.size() + 1);
  WordPair* pair = grow_buffer(pairs_, tokens.size());
  uint32_t* unknown_token = grow_buffer(unknown_tokens_, tokens.size());

  uint32_t previous_index = 0;           // Of the last token that is not a stop word.
  uint32_t distance = kMaxPairDistance;  // From that token.
  for (uint32_t next_index = 0; next_index < tokens.size();) {
    const uint32_t index = next_index++;
    const Token& token = tokens[index];
    const uint32_t row = vocabulary.find_row(token.key);
    const bool is_known = row != Vocabulary::kNoRow;
    *occurrence = {row, static_cast<uint16_t>(index), static_cast<uint16_t>(index)};
    occurrence += is_known;
    *unknown_token = index;
    unknown_token += !is_known;
    if ((token.flags & Token::kCompound) != 0) [[unlikely]] {
      if (!is_known) {
        continue;  // Its parts form the pairs.
      }
      while (next_index < tokens.size() && (tokens[next_index].flags & Token::kPart) != 0) {
        ++next_index;
      }
    }
    distance += 1 + kMaxPairDistance * (token.flags & Token::kStartsPhrase);
    const bool is_content_word = row >= vocabulary.get_stop_word_count();
    *pair = {compute_pair_key(tokens[previous_index].stem_key, token.stem_key),
             static_cast<uint16_t>(previous_index), static_cast<uint16_t>(index)};
    pair += is_content_word & (distance <= kMaxPairDistance);
    const uint32_t stop_word_mask = static_cast<uint32_t>(is_content_word) - 1;
    previous_index = (previous_index & stop_word_mask) | (index & ~stop_word_mask);
    distance &= stop_word_mask;
  }

  const std::span<const WordPair> pairs(pairs_.data(), pair);
  for (const auto& [key, first_token, last_token] : pairs) {
    const uint32_t row = vocabulary.find_row(key);
    *occurrence = {row, first_token, last_token};
    occurrence += row != Vocabulary::kNoRow;
  }
  for (const uint32_t index : std::span(unknown_tokens_.data(), unknown_token)) {
    const Token& token = tokens[index];
    const auto short_index = static_cast<uint16_t>(index);
    *occurrence++ = {vocabulary.get_hashed_word_row(token.key), short_index, short_index};
    if (settings.stem_length != 0) {
      // Hashed rows lie between the vocabulary's rows and kNoRow.
      const uint32_t row =
          std::min(vocabulary.find_row(token.stem_key), vocabulary.get_hashed_stem_row(token.stem_key));
      *occurrence++ = {row, short_index, short_index};
    }
  }
  if (tokens.empty()) {
    *occurrence++ = {vocabulary.get_hashed_word_row(mix_bits(hash_bytes(text))), 0, 0};
  }
  return {tokens, pairs, {occurrences_.data(), occurrence}};
}

std::span<const Feature> FeatureExtractor::count_occurrences(std::span<const RowOccurrence> occurrences) {
  Feature* output = grow_buffer(features_, occurrences.size());
  uint8_t* counts = occurrence_counts_.data();
  for (const RowOccurrence& occurrence : occurrences) {
    const uint32_t row = occurrence.row;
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

std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text) {
  thread_local FeatureExtractor extractor;
  return extractor.count_occurrences(extractor.analyze_text(settings, text).occurrences);
}

}  // namespace driftless
