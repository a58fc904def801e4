#include "embedding/fitting/term_fitting.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

// journal/cell-space.md compares other values of these constants.
constexpr uint32_t kFittedWeightSum = 77;
// The cells of an unfitted model keep little of a code, so its terms decide.
constexpr uint32_t kUnfittedWeightSum = kMaxTermWeightSum;
// The weight of a term is its inverse document frequency times one of these.
constexpr float kStemScale = 1024;
constexpr float kWordScale = 256;
constexpr float kPairScale = 256;

uint32_t compute_weight(float inverse_frequency, float scale) {
  return std::clamp<long>(std::lround(inverse_frequency * scale), 1, KnownTerm::kMaxWeight);
}

TermModel create_model(const Vocabulary& vocabulary, uint32_t weight_sum, float unknown_inverse_frequency) {
  return {{.max_query_term_count = kMaxQueryTermCount,
           .query_weight_sum = weight_sum,
           .unknown_stem_weight = compute_weight(unknown_inverse_frequency, kStemScale),
           .unknown_word_weight = compute_weight(unknown_inverse_frequency, kWordScale)},
          std::vector<RowTerms>(vocabulary.get_row_count())};
}

// A term that has no key yet.
struct Candidate {
  float inverse_frequency = 0;
  float scale = 0;
  std::vector<KnownTerm*> slots;
};

}  // namespace

std::shared_ptr<const TermModel> fit_terms(const FittedVocabulary& fitted, size_t passage_count) {
  auto model = std::make_shared<TermModel>(
      create_model(*fitted.vocabulary, kFittedWeightSum, compute_inverse_frequency(0, passage_count)));
  absl::flat_hash_map<uint64_t, size_t> word_counts;
  for (const Term& term : fitted.terms) {
    word_counts[term.stem_key] += term.kind == TermKind::kToken;
  }
  std::vector<Candidate> candidates;
  absl::flat_hash_map<uint64_t, size_t> stem_indexes;
  for (size_t row = fitted.vocabulary->get_stop_word_count(); row < fitted.terms.size(); ++row) {
    const Term& term = fitted.terms[row];
    const auto [stem, is_new] = stem_indexes.try_emplace(term.stem_key, candidates.size());
    if (is_new) {
      candidates.push_back({static_cast<float>(fitted.statistics.inverse_frequencies[row]) /
                                TermStatistics::kInverseFrequencyScale,
                            term.kind == TermKind::kWordPair ? kPairScale : kStemScale});
    }
    candidates[stem->second].slots.push_back(&model->rows[row].stem);
    if (term.kind == TermKind::kToken && word_counts[term.stem_key] > 1) {
      candidates.push_back({compute_inverse_frequency(term.passage_count, passage_count),
                            kWordScale,
                            {&model->rows[row].word}});
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::inverse_frequency);
  static_assert(2 * kMaxRowCount < kFirstHashedTermKey);
  for (TermKey key = 1; const Candidate& candidate : candidates) {
    for (KnownTerm* slot : candidate.slots) {
      *slot = KnownTerm::create(key, compute_weight(candidate.inverse_frequency, candidate.scale));
    }
    ++key;
  }
  return model;
}

std::shared_ptr<const TermModel> create_unfitted_terms(const Vocabulary& vocabulary) {
  return std::make_shared<TermModel>(create_model(vocabulary, kUnfittedWeightSum, 1));
}

}  // namespace driftless
