#include "embedding/fitting/row_composition.h"

#include <absl/container/flat_hash_map.h>

namespace driftless {
namespace {

// journal/embedding-model.md compares other values of these constants.
constexpr size_t kMinSingularBytes = 3;
constexpr float kComposedPairScale = 0.7F;
constexpr float kComposedStemScale = 0.8F;
constexpr float kInflectionScale = 0.6F;
constexpr float kPluralScale = 0.5F;
constexpr float kCompoundScale = 0.6F;

struct Stem {
  uint32_t word_count = 0;
  uint32_t component = 0;  // Zero until it is assigned.
};

// Returns the row of term without its final s, if that is another word, or else kNoRow.
uint32_t find_singular_row(const Term& term, const Vocabulary& vocabulary, std::span<const Term> terms) {
  const std::string_view word = term.spelling;
  const uint32_t row = word.ends_with('s')
                           ? vocabulary.find_row(compute_token_key(word.substr(0, word.size() - 1)))
                           : Vocabulary::kNoRow;
  const bool is_singular = row != Vocabulary::kNoRow && terms[row].kind == TermKind::kToken &&
                           term.kind == TermKind::kToken && word.size() > kMinSingularBytes;
  return is_singular ? row : Vocabulary::kNoRow;
}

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
      scales_[row] = kComposedPairScale;
    } else if (!term.parts.empty()) {
      scales_[row] = kCompoundScale;
    } else if (term.kind == TermKind::kToken && stem.word_count == 1) {
      stem.component = row;
    } else if (term.kind == TermKind::kToken) {
      if (stem.component == 0) {
        stem.component = scales_.size();
        scales_.push_back(kComposedStemScale);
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
    if (const uint32_t singular_row = find_singular_row(term, *settings.vocabulary, terms);
        singular_row != Vocabulary::kNoRow) {
      scales_[row] = kPluralScale;
      lists[row].push_back(singular_row);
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
