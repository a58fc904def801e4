// The term stage of format 3: it lists the terms of a passage, and chooses and weighs those of a query.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "embedding/cells/term_model.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// Reuses its buffers, so each result is valid until the next call. parameters.terms must be set.
class TermExtractor {
 public:
  // Returns the keys in strictly ascending order.
  std::span<const TermKey> list_passage_terms(const ModelParameters& parameters, const TextFeatures& text,
                                              EmbeddingKernel kernel);

  // Returns the heaviest terms by ascending key.
  std::span<const QueryTerm> list_query_terms(const ModelParameters& parameters, const TextFeatures& text);

 private:
  struct WeightedTerm {
    TermKey key;
    uint32_t weight;
  };

  std::vector<TermKey> keys_;
  std::vector<TermKey> sorted_keys_;
  std::vector<WeightedTerm> weighted_terms_;
  std::vector<QueryTerm> query_terms_;
};

}  // namespace driftless
