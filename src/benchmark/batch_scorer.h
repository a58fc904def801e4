// Computes the distances between many queries and many passages, exhaustively. It uses no index code.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "scoring/space_scorer.h"

namespace driftless {

// Gives the distances of QueryScorer, but decodes each passage once for all queries. Thread-safe.
class BatchScorer {
 public:
  // Takes a passage's index, and its distance from each query.
  using Visitor = absl::FunctionRef<void(size_t, std::span<const uint32_t>)>;

  // The vectors must come from an embedder of space.
  BatchScorer(SpaceScorerPointer space, std::vector<EncodedVector> query_vectors);

  // Visits every passage once, in any order. Thousands of passages in one call are fastest.
  void visit_distances(std::span<const EncodedVector> passage_vectors, Visitor visitor) const;
  // Calls QueryScorer.
  uint32_t compute_distance(size_t query_index, std::string_view passage_vector) const;

 private:
  struct TermUse {
    uint32_t query_index;
    uint32_t score;
  };

  void visit_code_distances(std::span<const EncodedVector> passage_vectors, Visitor visitor) const;
  void visit_cell_distances(std::span<const EncodedVector> passage_vectors, Visitor visitor) const;

  const SpaceScorerPointer space_;
  const std::vector<EncodedVector> query_vectors_;
  // Formats 1 and 2: [query][dimension]. Format 3: [cell][query][axis].
  std::vector<int16_t> components_;
  std::vector<uint32_t> squared_norms_;  // By query, in formats 1 and 2.
  absl::flat_hash_map<TermKey, std::vector<TermUse>> term_uses_;
};

}  // namespace driftless
