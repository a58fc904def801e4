#include "embedding/rerank.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "embedding/model/model_contents.h"

namespace driftless {
namespace {

// journal/reranking.md compares other values of these constants.
constexpr double kBm25Weight = 0.6;
constexpr double kBm25Saturation = 1.2;           // k1
constexpr double kBm25LengthNormalization = 0.5;  // b
// Relative to the weight of a stem.
constexpr double kWholeWordWeight = 0.25;
constexpr double kPairWeight = 0.25;
constexpr double kOrthogonalDistance = 2.0 * 127 * 127;

// The stems, whole words and word pairs of a query, with their BM25 weights.
class QueryTerms {
 public:
  QueryTerms(const ModelContents& model, std::span<const Token> tokens)
      : vocabulary_(*model.parameters.tokenizer.vocabulary), statistics_(model.statistics) {
    for (const Token& token : tokens) {
      const uint32_t word_row = vocabulary_.find_row(token.key);
      const double weight = get_inverse_frequency(
          word_row != Vocabulary::kNoRow ? word_row : vocabulary_.find_row(token.stem_key));
      add_weight(stem_indexes_, token.stem_key, weight);
      add_weight(word_indexes_, token.key, kWholeWordWeight * weight);
    }
    visit_matches(
        tokens, [](const Token& /*token*/, size_t /*stem_index*/) {},
        [&](uint64_t pair_key) {
          add_weight(pair_indexes_, pair_key,
                     kPairWeight * get_inverse_frequency(vocabulary_.find_row(pair_key)));
        });
    counts_.resize(weights_.size());
  }

  // Returns the BM25 score of a text's tokens, divided by the sum of the query's weights.
  double compute_score(std::span<const Token> tokens) {
    const auto count_term = [&](size_t index) {
      if (counts_[index]++ == 0) {
        matched_indexes_.push_back(index);
      }
    };
    const auto count_key = [&](const TermIndexes& indexes, uint64_t key) {
      if (const auto entry = indexes.find(key); entry != indexes.end()) {
        count_term(entry->second);
      }
    };
    visit_matches(
        tokens,
        [&](const Token& token, size_t stem_index) {
          count_term(stem_index);
          count_key(word_indexes_, token.key);
        },
        [&](uint64_t pair_key) { count_key(pair_indexes_, pair_key); });
    const double relative_length = static_cast<double>(tokens.size()) / statistics_.mean_token_count;
    const double saturation = kBm25Saturation * (1 + kBm25LengthNormalization * (relative_length - 1));
    double score = 0;
    for (const size_t index : matched_indexes_) {
      const double count = std::exchange(counts_[index], 0);
      score += weights_[index] * count * (kBm25Saturation + 1) / (count + saturation);
    }
    matched_indexes_.clear();
    return total_weight_ > 0 ? score / total_weight_ : 0;
  }

 private:
  // Maps keys to indexes into weights_ and counts_.
  using TermIndexes = absl::flat_hash_map<uint64_t, size_t>;

  double get_inverse_frequency(uint32_t row) const {
    return row == Vocabulary::kNoRow ? statistics_.unknown_inverse_frequency
                                     : statistics_.inverse_frequencies[row];
  }

  void add_weight(TermIndexes& indexes, uint64_t key, double weight) {
    const auto [entry, is_new] = indexes.try_emplace(key, weights_.size());
    weights_.resize(weights_.size() + is_new);
    weights_[entry->second] += weight;
    total_weight_ += weight;
  }

  // Visits the tokens that have a stem of the query, and the pairs of successive ones that are no stop words,
  // lie in one phrase and are at most kMaxPairDistance apart.
  template <typename TokenVisitor, typename PairVisitor>
  void visit_matches(std::span<const Token> tokens, TokenVisitor visit_token, PairVisitor visit_pair) const {
    uint64_t previous_stem_key = 0;
    size_t distance = kMaxPairDistance;
    for (const Token& token : tokens) {
      distance += token.has_own_position() + kMaxPairDistance * (token.flags & Token::kStartsPhrase);
      const auto stem = stem_indexes_.find(token.stem_key);
      if (stem == stem_indexes_.end()) {
        continue;
      }
      visit_token(token, stem->second);
      if (token.has_own_position() && vocabulary_.find_row(token.key) >= vocabulary_.get_stop_word_count()) {
        if (distance <= kMaxPairDistance) {
          visit_pair(compute_pair_key(previous_stem_key, token.stem_key));
        }
        previous_stem_key = token.stem_key;
        distance = 0;
      }
    }
  }

  const Vocabulary& vocabulary_;
  const TermStatistics& statistics_;
  TermIndexes stem_indexes_;
  TermIndexes word_indexes_;
  TermIndexes pair_indexes_;
  std::vector<double> weights_;
  double total_weight_ = 0;
  std::vector<uint32_t> counts_;  // All zero between texts.
  std::vector<size_t> matched_indexes_;
};

}  // namespace

std::vector<double> compute_rerank_scores(const ModelBundle& model, std::string_view query,
                                          std::span<const std::string_view> texts,
                                          std::span<const uint32_t> distances) {
  DRIFTLESS_CHECK(texts.size() == distances.size());
  const TokenizerSettings& settings = model.get_contents().parameters.tokenizer;
  thread_local Tokenizer tokenizer;
  QueryTerms terms(model.get_contents(), tokenizer.split_text(settings, query));
  std::vector<double> scores(texts.size());
  for (size_t index = 0; index < texts.size(); ++index) {
    scores[index] = 1 - distances[index] / kOrthogonalDistance +
                    kBm25Weight * terms.compute_score(tokenizer.split_text(settings, texts[index]));
  }
  return scores;
}

}  // namespace driftless
