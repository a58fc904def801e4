// The term stage of format 3: it lists the terms of a passage, and chooses and weighs those of a query.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "embedding/cells/term_model.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// The terms of a query, which must outlive it.
class QueryTermSet {
 public:
  QueryTermSet(const TermModel& model, const CellQuery& query);

  // True for the query's keys, and for about one in a hundred others.
  bool may_contain(TermKey key) const { return has_key_[key / 2 % kBucketCount]; }
  // The same for get_word_term_key(row).
  bool may_contain_word(uint32_t row) const { return has_key_[row % kBucketCount]; }
  // Sums the weights of the terms that keys has at least once.
  int32_t sum_weights(std::span<const TermKey> keys) const;
  // Moves the keys of the query's pairs to the front, and returns them. It applies before the lookup in the
  // pair dictionary, which would miss the cache. kMaxLaneCount readable elements follow keys.
  std::span<uint64_t> select_pairs(std::span<uint64_t> keys, EmbeddingKernel kernel) const;
  bool has_pairs() const { return !pair_keys_.empty(); }

 private:
  static constexpr size_t kBucketCount = 1024;

  std::span<const QueryTerm> terms_;
  std::array<bool, kBucketCount> has_key_{};
  absl::InlinedVector<uint64_t, kMaxQueryTermCount> pair_keys_;  // Their upper halves.
};

// Reuses its buffers, so each result is valid until the next call. parameters.terms must be set.
class TermExtractor {
 public:
  // Returns the keys in strictly ascending order.
  std::span<const TermKey> list_passage_terms(const ModelParameters& parameters, const TextFeatures& text,
                                              EmbeddingKernel kernel);

  // Returns the part of a passage's score that comes from its terms.
  int32_t score_terms(const ModelParameters& parameters, const TextFeatures& text, EmbeddingKernel kernel,
                      const QueryTermSet& query_terms);

  // Returns the heaviest terms by ascending key.
  std::span<const QueryTerm> list_query_terms(const ModelParameters& parameters, const TextFeatures& text,
                                              EmbeddingKernel kernel);

  // Returns the keys of all two successive words of a phrase, also of those that no model knows.
  std::span<uint64_t> list_ordered_pairs(const TextAnalysis& analysis, uint32_t skipped_word_count,
                                         EmbeddingKernel kernel = get_fastest_embedding_kernel());

 private:
  template <typename Visitor>
  void visit_terms(const ModelParameters& parameters, const TextFeatures& text, EmbeddingKernel kernel,
                   const QueryTermSet* filter, Visitor visit_term);

  // Per token that is a word or starts a phrase, after one that is neither.
  std::vector<uint64_t> word_labels_;
  std::vector<uint64_t> word_stem_keys_;
  std::vector<uint64_t> pair_keys_;
  std::vector<uint32_t> slot_indexes_;
  std::vector<uint32_t> pair_indexes_;
  std::vector<uint32_t> candidate_rows_;
  std::vector<TermKey> keys_;
  std::vector<const TermWeight*> weight_pointers_;  // For each of a query's keys_.
  std::vector<uint64_t> term_priorities_;
  std::vector<QueryTerm> query_terms_;
};

TermExtractor& get_thread_term_extractor();

}  // namespace driftless
