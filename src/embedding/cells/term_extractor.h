// The term stage of format 3: it lists the terms of a passage, and chooses and weighs those of a query.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "embedding/cells/term_model.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// Two successive words of a phrase, in their order.
struct OrderedPair {
  uint64_t key;
};

// Passes the keys of a query's terms, and about one in a hundred others.
class TermFilter {
 public:
  TermFilter(const TermModel& model, const CellQuery& query);

  bool passes_key(TermKey key) const { return has_key_[key % kBucketCount]; }
  // Applies before the lookup in the pair dictionary, which would miss the cache.
  bool passes_pair(const OrderedPair& pair) const { return has_pair_[(pair.key >> 32) % kBucketCount]; }
  bool has_pairs() const { return has_pairs_; }

 private:
  static constexpr size_t kBucketCount = 1024;

  std::array<bool, kBucketCount> has_key_{};
  std::array<bool, kBucketCount> has_pair_{};
  bool has_pairs_ = false;
};

// Reuses its buffers, so each result is valid until the next call. parameters.terms must be set.
class TermExtractor {
 public:
  // Returns the keys in strictly ascending order. With a filter, only those that pass it.
  std::span<const TermKey> list_passage_terms(const ModelParameters& parameters, const TextFeatures& text,
                                              EmbeddingKernel kernel, const TermFilter* filter);

  // Returns the heaviest terms by ascending key.
  std::span<const QueryTerm> list_query_terms(const ModelParameters& parameters, const TextFeatures& text);

  // Also returns the pairs that no model knows.
  std::span<OrderedPair> list_ordered_pairs(const TextAnalysis& analysis, uint32_t skipped_word_count);

 private:
  struct WeightedTerm {
    TermKey key;
    TermWeight weight;
  };

  template <typename Visitor>
  void visit_terms(const ModelParameters& parameters, const TextFeatures& text, const TermFilter* filter,
                   Visitor visit_term);

  std::vector<OrderedPair> pairs_;
  std::vector<uint32_t> slot_indexes_;
  std::vector<uint32_t> pair_indexes_;
  std::vector<TermKey> keys_;
  std::vector<TermKey> sorted_keys_;
  std::vector<WeightedTerm> weighted_terms_;
  std::vector<QueryTerm> query_terms_;
};

}  // namespace driftless
