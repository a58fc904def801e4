#include "embedding/fitting/term_fitting.h"

#include <algorithm>
#include <cmath>

#include "embedding/cells/term_extractor.h"
#include "embedding/fitting/passage_counter.h"

namespace driftless {
namespace {

// journal/cell-space.md compares other values of these constants.
// Enough for a phrase of three words with its pairs. With 16, a search takes 1.5 times as long.
constexpr uint32_t kFittedQueryTermCount = 5;
constexpr uint32_t kFittedWeightSum = 90;
// The cells of an unfitted model keep little of a code, so its terms decide.
constexpr uint32_t kUnfittedWeightSum = kMaxTermWeightSum;
// Of the passages. Words such as "not" and "may" are rarer, and so form pairs.
constexpr double kMinSkippedWordShare = 0.45;
constexpr uint32_t kMinTermPairPassageCount = 10;
// With this many, the pair dictionary has 65,536 slots.
constexpr size_t kMaxFittedPairCount = 57344;
// The weight of a term is its inverse document frequency times one of these.
constexpr float kWordScale = 1024;
constexpr float kStemScale = 512;
constexpr float kPairScale = 256;

TermWeight compute_weight(size_t passage_count, size_t total_passage_count, float scale) {
  return static_cast<TermWeight>(
      std::ceil(scale * compute_inverse_frequency(passage_count, total_passage_count)));
}

struct CountedPair {
  uint64_t key;
  uint32_t passage_count;
};

// Returns the pairs by falling frequency.
std::vector<CountedPair> count_pairs(const TokenizerSettings& tokenizer, uint32_t skipped_word_count,
                                     std::span<const std::string_view> texts) {
  PassageCounter counter;
  count_in_parallel([&](auto owns_key) {
    FeatureExtractor features;
    TermExtractor terms;
    for (uint32_t index = 0; index < texts.size(); ++index) {
      for (const uint64_t key :
           terms.list_ordered_pairs(features.analyze_text(tokenizer, texts[index]), skipped_word_count)) {
        // The dictionary compares only these bits.
        if (const uint64_t short_key = key >> 32; owns_key(short_key)) {
          counter.add(short_key, index);
        }
      }
    }
  });
  std::vector<CountedPair> pairs;
  counter.visit_counts([&](uint64_t short_key, uint32_t count) {
    if (count >= kMinTermPairPassageCount) {
      pairs.push_back({short_key << 32, count});
    }
  });
  // Ties are broken by a bijective hash, because the dictionary needs uniformly distributed keys.
  std::ranges::sort(
      pairs, {}, [](const CountedPair& pair) { return std::pair(~pair.passage_count, mix_bits(pair.key)); });
  pairs.resize(std::min(pairs.size(), kMaxFittedPairCount));
  return pairs;
}

}  // namespace

std::shared_ptr<const TermModel> fit_terms(const TokenizerSettings& tokenizer, std::span<const Term> words,
                                           std::span<const std::string_view> texts) {
  TermSettings settings = {.max_query_term_count = kFittedQueryTermCount,
                           .query_weight_sum = kFittedWeightSum,
                           .unknown_word_weight = compute_weight(0, texts.size(), kWordScale),
                           .unknown_stem_weight = compute_weight(0, texts.size(), kStemScale)};
  TermTables tables;
  for (const Term& word : words) {
    tables.word_weights.push_back(compute_weight(word.passage_count, texts.size(), kWordScale));
    settings.skipped_word_count +=
        word.kind == TermKind::kStopWord &&
        word.passage_count > kMinSkippedWordShare * static_cast<double>(texts.size());
  }
  std::vector<uint64_t> pair_keys;
  for (const CountedPair& pair : count_pairs(tokenizer, settings.skipped_word_count, texts)) {
    pair_keys.push_back(pair.key);
    tables.pair_weights.push_back(compute_weight(pair.passage_count, texts.size(), kPairScale));
  }
  tables.pairs = create_pair_dictionary(std::move(pair_keys)).value();
  return std::make_shared<TermModel>(settings, std::move(tables));
}

std::shared_ptr<const TermModel> create_unfitted_terms(const Vocabulary& vocabulary) {
  // Only long words have a stem term, so they weigh more, as rare words would.
  const TermSettings settings = {.max_query_term_count = kMaxQueryTermCount,
                                 .query_weight_sum = kUnfittedWeightSum,
                                 .unknown_word_weight = 2,
                                 .unknown_stem_weight = 3};
  return std::make_shared<TermModel>(
      settings, TermTables{.word_weights = std::vector<TermWeight>(vocabulary.get_keys().size()),
                           .pairs = create_pair_dictionary({}).value()});
}

}  // namespace driftless
