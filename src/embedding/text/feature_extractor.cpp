#include "embedding/text/feature_extractor.h"

#include <utility>

#include "common/hash.h"
#include "embedding/kernels/lanes.h"
#include "embedding/kernels/prefetch.h"
#include "embedding/split_mix.h"

namespace driftless {
namespace {

constexpr auto kNextCounts = [] {
  std::array<uint8_t, kMaxOccurrenceCount + 1> counts{};
  for (uint32_t count = 0; count < counts.size(); ++count) {
    counts[count] = std::min(count + 1, kMaxOccurrenceCount);
  }
  return counts;
}();

}  // namespace

TextAnalysis FeatureExtractor::analyze_text(const TokenizerSettings& settings, std::string_view text,
                                            EmbeddingKernel kernel) {
  look_up_tokens(settings, text, kernel, ignore_stage);
  look_up_pairs();
  return finish_analysis();
}

void FeatureExtractor::look_up_tokens(const TokenizerSettings& settings, std::string_view text,
                                      EmbeddingKernel kernel, StageCallback on_tokenizer_stage) {
  settings_ = &settings;
  text_ = text;
  kernel_ = kernel;
  tokens_ = tokenizer_.split_into_columns(settings, text, kernel, on_tokenizer_stage);
  uint32_t* slot_indexes = grow_buffer(slot_indexes_, tokens_.size());
  run_with_kernel(kernel, [&](auto /*register_size*/) {
    settings.vocabulary->prefetch_slots({tokens_.keys, tokens_.size()}, slot_indexes);
  });
}

void FeatureExtractor::look_up_pairs() {
  const Vocabulary& vocabulary = *settings_->vocabulary;
  grow_buffer(rows_, 3 * tokens_.size() + 1 + kMaxLaneCount);
  vocabulary.read_rows({tokens_.keys, tokens_.size()}, slot_indexes_.data(), rows_.data());
  classifier_.classify_tokens(vocabulary, tokens_, rows_.data(), kernel_);
  run_with_kernel(kernel_, [&](auto /*register_size*/) {
    vocabulary.prefetch_slots(classifier_.get_pair_keys(), slot_indexes_.data());
  });
}

TextAnalysis FeatureExtractor::finish_analysis() {
  const Vocabulary& vocabulary = *settings_->vocabulary;
  const TokenColumns tokens = tokens_;
  const std::span<const WordPair> pairs = classifier_.get_pairs();
  const std::span<const uint64_t> unknown_tokens = classifier_.get_unknown_tokens();
  uint32_t* rows = rows_.data();
  vocabulary.read_rows(classifier_.get_pair_keys(), slot_indexes_.data(), rows + tokens.size());
  for (const size_t index : unknown_tokens) {
    rows[index] = vocabulary.get_hashed_word_row(tokens[index].key);
  }
  const std::span<const uint64_t> stemmed_tokens =
      unknown_tokens.first(settings_->stem_length == 0 ? 0 : unknown_tokens.size());
  uint32_t* next_row = rows + tokens.size() + pairs.size();
  for (const size_t index : stemmed_tokens) {
    const uint64_t key = tokens[index].stem_key;
    // Hashed rows lie between the vocabulary's rows and kNoRow.
    *next_row++ = std::min(vocabulary.find_row(key), vocabulary.get_hashed_stem_row(key));
  }
  if (!vocabulary.has_content_terms()) {
    // Counts each compound twice. Otherwise "non-exclusive" would be as near to "exclusive" as to
    // "nonexclusive".
    for (const size_t index : stemmed_tokens) {
      *next_row = rows[index];
      next_row += (tokens[index].flags & Token::kCompound) != 0;
    }
  }
  if (tokens.size() == 0) {
    *next_row++ = vocabulary.get_hashed_word_row(mix_bits(hash_bytes(text_)));
  }
#pragma GCC unroll 4
  for (const uint32_t row : std::span(rows, next_row)) {
    prefetch_cache_line(&occurrence_counts_[row]);
  }
  return {tokens, pairs, stemmed_tokens, {rows, next_row}, classifier_.get_parts_of_known_compounds()};
}

std::span<const Feature> FeatureExtractor::count_occurrences(std::span<const uint32_t> rows) {
  uint32_t* padded_rows = grow_buffer(padded_rows_, rows.size() + kMaxLaneCount);
  std::ranges::copy(rows, padded_rows);
  return take_features(add_occurrences({padded_rows, rows.size()}, 0));
}

TextFeatures FeatureExtractor::count_occurrences(const TextAnalysis& analysis) {
  const size_t token_feature_count = add_occurrences(analysis.rows.first(analysis.tokens.size()), 0);
  return {analysis,
          take_features(add_occurrences(analysis.rows.subspan(analysis.tokens.size()), token_feature_count)),
          token_feature_count};
}

// In one loop, the address of each store would depend on a count, and the next count would wait for it.
size_t FeatureExtractor::add_occurrences(std::span<const uint32_t> rows, size_t feature_count) {
  Feature* features = grow_buffer(features_, feature_count + rows.size() + kMaxLaneCount);
  uint32_t* earlier_counts = grow_buffer(earlier_counts_, rows.size() + kMaxLaneCount);
  uint8_t* counts = occurrence_counts_.data();
  counts[Vocabulary::kNoRow] = kMaxOccurrenceCount;
#pragma GCC unroll 4
  for (size_t index = 0; index < rows.size(); ++index) {
    uint8_t& count = counts[rows[index]];
    const size_t earlier_count = count;
    count = kNextCounts[earlier_count];
    earlier_counts[index] = earlier_count;
  }
  std::fill_n(earlier_counts + rows.size(), kMaxLaneCount, 1);
  return run_with_kernel(kernel_, [=]<size_t Bytes>(RegisterSize<Bytes>) {
    using Operations = LaneOperations<Bytes>;
    size_t count = feature_count;
    for (size_t first = 0; first < rows.size(); first += Operations::kLaneCount) {
      const auto is_new = Operations::is_below(Operations::load_extended(earlier_counts + first), 1);
      count += store_selected_lanes(Operations::load_extended(rows.data() + first),
                                    extract_lane_signs(is_new), features + count);
    }
    return count;
  });
}

std::span<const Feature> FeatureExtractor::take_features(size_t feature_count) {
  uint8_t* counts = occurrence_counts_.data();
  const std::span<Feature> features(features_.data(), feature_count);
#pragma GCC unroll 4
  for (Feature& feature : features) {
    feature.occurrence_count = std::exchange(counts[feature.row], 0);
  }
  return features;
}

FeatureExtractor& get_thread_feature_extractor() {
  thread_local FeatureExtractor extractor;
  return extractor;
}

std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text,
                                          EmbeddingKernel kernel) {
  FeatureExtractor& extractor = get_thread_feature_extractor();
  return extractor.count_occurrences(extractor.analyze_text(settings, text, kernel).rows);
}

}  // namespace driftless
