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
// From format 3 on, a stem's saturated count is at least this in a text that has the query's word, and at
// most this in one that has only other words of the stem. No repetition or brevity then outweighs the whole
// word.
constexpr double kWholeWordThreshold = 0.8;

// The stems, whole words and word pairs of a query, with their BM25 weights.
class QueryTerms {
 public:
  QueryTerms(const ModelContents& model, std::span<const Token> tokens)
      : vocabulary_(*model.parameters.tokenizer.vocabulary),
        statistics_(model.statistics),
        prefers_whole_words_(model.format_version >= 3) {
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
    stem_matches_.resize(weights_.size());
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
        return true;
      }
      return false;
    };
    visit_matches(
        tokens,
        [&](const Token& token, size_t stem_index) {
          count_term(stem_index);
          const StemMatch match = count_key(word_indexes_, token.key) ? kWholeWord : kOtherWord;
          stem_matches_[stem_index] = std::max(stem_matches_[stem_index], match);
        },
        [&](uint64_t pair_key) { count_key(pair_indexes_, pair_key); });
    const double relative_length = static_cast<double>(tokens.size()) / statistics_.mean_token_count;
    const double saturation = kBm25Saturation * (1 + kBm25LengthNormalization * (relative_length - 1));
    double score = 0;
    for (const size_t index : matched_indexes_) {
      const double count = std::exchange(counts_[index], 0);
      double term_score = weights_[index] * count * (kBm25Saturation + 1) / (count + saturation);
      if (const StemMatch match = std::exchange(stem_matches_[index], kNone);
          prefers_whole_words_ && match != kNone) {
        const double threshold = weights_[index] * kWholeWordThreshold;
        term_score = match == kWholeWord ? std::max(term_score, threshold) : std::min(term_score, threshold);
      }
      score += term_score;
    }
    matched_indexes_.clear();
    return total_weight_ > 0 ? score / total_weight_ : 0;
  }

 private:
  enum StemMatch : uint8_t { kNone, kOtherWord, kWholeWord };

  // Maps keys to indexes into weights_, counts_ and stem_matches_.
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
  const bool prefers_whole_words_;
  TermIndexes stem_indexes_;
  TermIndexes word_indexes_;
  TermIndexes pair_indexes_;
  std::vector<double> weights_;
  double total_weight_ = 0;
  std::vector<uint32_t> counts_;         // All zero between texts.
  std::vector<StemMatch> stem_matches_;  // Likewise.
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
    scores[index] = model.get_scorer()->compute_score(distances[index]) +
                    kBm25Weight * terms.compute_score(tokenizer.split_text(settings, texts[index]));
  }
  return scores;
}

}  // namespace driftless
