#include "embedding/fitting/row_composition.h"

#include <absl/container/flat_hash_map.h>

namespace driftless {
namespace {

// journal/embedding-model.md compares other values of these constants.
constexpr float kPairScale = 0.7F;
constexpr float kStemScale = 0.8F;
constexpr float kInflectionScale = 0.6F;
constexpr float kCompoundScale = 0.6F;

struct Stem {
  uint32_t word_count = 0;
  uint32_t component = 0;  // Zero until it is assigned.
};

}  // namespace

RowComposition::RowComposition(const TokenizerSettings& settings, std::span<const Term> terms)
    : scales_(terms.size(), 1) {
  absl::flat_hash_map<uint64_t, Stem> stems;
  for (const Term& term : terms) {
    stems[term.stem_key].word_count += term.kind == TermKind::kToken && term.parts.empty();
  }
  std::vector<std::vector<uint32_t>> lists(terms.size());
  for (uint32_t row = 0; row < terms.size(); ++row) {
    const Term& term = terms[row];
    Stem& stem = stems[term.stem_key];
    lists[row] = {row};
    if (term.kind == TermKind::kWordPair) {
      scales_[row] = kPairScale;
    } else if (!term.parts.empty()) {
      scales_[row] = kCompoundScale;
    } else if (term.kind == TermKind::kToken && stem.word_count == 1) {
      stem.component = row;
    } else if (term.kind == TermKind::kToken) {
      if (stem.component == 0) {
        stem.component = scales_.size();
        scales_.push_back(kStemScale);
      }
      scales_[row] = kInflectionScale;
      lists[row].push_back(stem.component);
    }
  }
  for (uint32_t row = 0; row < terms.size(); ++row) {
    const Term& term = terms[row];
    if (const Stem& stem = stems[term.stem_key]; term.kind == TermKind::kStem && stem.word_count > 0) {
      lists[row] = {stem.component};
    }
    components_.insert(components_.end(), lists[row].begin(), lists[row].end());
    for (const Feature& part : extract_features(settings, term.parts)) {
      if (part.row < terms.size()) {
        components_.insert(components_.end(), lists[part.row].begin(), lists[part.row].end());
      }
    }
    offsets_.push_back(components_.size());
  }
}

}  // namespace driftless
