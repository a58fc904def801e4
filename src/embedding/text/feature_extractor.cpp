#include "embedding/text/feature_extractor.h"

#include <algorithm>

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
  uint32_t* slot_indexes = grow_buffer(slot_indexes_, tokens_.size() + kLoopPaddingCount);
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
  std::fill_n(next_row, kMaxLaneCount, Vocabulary::kNoRow);
  visit_padded_indexes(next_row - rows, [rows, counts = occurrence_counts_.data()](size_t index) {
    prefetch_cache_line(&counts[rows[index]]);
  });
  return {tokens, pairs, stemmed_tokens, {rows, next_row}, classifier_.get_parts_of_known_compounds()};
}

std::span<const Feature> FeatureExtractor::count_occurrences(std::span<const uint32_t> rows) {
  uint32_t* padded_rows = grow_buffer(padded_rows_, rows.size() + kMaxLaneCount);
  std::fill_n(std::ranges::copy(rows, padded_rows).out, kMaxLaneCount, Vocabulary::kNoRow);
  return count_occurrences(TextAnalysis{.rows = {padded_rows, rows.size()}}).features;
}

// If one loop took the counts and listed the features, the address of each store would depend on a count, and
// the next count would wait for it.
TextFeatures FeatureExtractor::count_occurrences(const TextAnalysis& analysis) {
  const uint32_t* rows = analysis.rows.data();
  const size_t row_count = analysis.rows.size();
  const size_t token_count = analysis.tokens.size();
  Feature* features = grow_buffer(features_, row_count + kMaxLaneCount);
  uint32_t* first_counts = grow_buffer(first_counts_, row_count + kMaxLaneCount);
  uint8_t* counts = occurrence_counts_.data();
  visit_padded_indexes(row_count, [=](size_t index) {
    const size_t row = rows[index];
    counts[row] = kNextCounts[counts[row]];
  });
  counts[Vocabulary::kNoRow] = 0;
  visit_padded_indexes(row_count, [=](size_t index) {
    const size_t row = rows[index];
    first_counts[index] = counts[row];
    counts[row] = 0;
  });
  return run_with_kernel(kernel_, [=, &analysis]<size_t Bytes>(RegisterSize<Bytes>) {
    using Operations = LaneOperations<Bytes>;
    size_t feature_count = 0;
    const auto add_features = [&](size_t first, uint32_t lane_mask) {
      const auto lane_counts = Operations::load_extended(first_counts + first);
      feature_count +=
          store_selected_lanes(Operations::load_extended(rows + first) | lane_counts << 32,
                               extract_lane_signs(-lane_counts) & lane_mask, features + feature_count);
    };
    const auto add_range = [&](size_t first, size_t end) {
      for (; first + Operations::kLaneCount <= end; first += Operations::kLaneCount) {
        add_features(first, UINT32_MAX);
      }
      add_features(first, (1U << (end - first)) - 1);
    };
    add_range(0, token_count);
    const size_t token_feature_count = feature_count;
    add_range(token_count, row_count);
    std::fill_n(features + feature_count, kLoopPaddingCount, Feature{0, 1});
    return TextFeatures{analysis, {features, feature_count}, token_feature_count};
  });
}

FeatureExtractor& get_thread_feature_extractor() {
  thread_local FeatureExtractor extractor;
  return extractor;
}

std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text,
                                          EmbeddingKernel kernel) {
  FeatureExtractor& extractor = get_thread_feature_extractor();
  return extractor.count_occurrences(extractor.analyze_text(settings, text, kernel)).features;
}

}  // namespace driftless
