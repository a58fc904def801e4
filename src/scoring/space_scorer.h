// Compares a query's vector with a passage's, in a space of any model format. It uses no index code.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string_view>

#include "common/concurrency/replaceable_value.h"
#include "scoring/cell_vector.h"

namespace driftless {

// A passage's vector, for its distances from several queries.
struct DecodedPassage {
  Code code{};               // In formats 1 and 2.
  CellPassage cell_passage;  // In format 3.
};

// The part of a model that defines its distances. Thread-safe.
class SpaceScorer {
 public:
  // Formats 1 and 2: a vector is a Code, and the distance is the squared Euclidean one.
  SpaceScorer() = default;
  // Format 3.
  explicit SpaceScorer(CellAxes cell_axes);

  // Returns null for formats 1 and 2.
  const CellAxes* find_cell_axes() const { return cell_axes_ ? &cell_axes_->get_value() : nullptr; }

  // Whether the axes in memory still have their checksum.
  bool is_intact() const { return compute_checksum() == checksum_; }
  // Replaces the axes by those of `pristine`, a scorer of the same space, for every index that holds this
  // one.
  void restore_axes(const SpaceScorer& pristine) const;

  // Overwrites passage, and reuses its memory. vector must come from an embedder of the space.
  void decode_passage(std::string_view vector, DecodedPassage& passage) const;

  // Returns the score that the API reports. It falls as the distance grows, and is a cosine, plus
  // the weights of the matched terms in format 3.
  double compute_score(uint32_t distance) const;

 private:
  uint64_t compute_checksum() const;

  mutable std::optional<ReplaceableValue<CellAxes>> cell_axes_;
  mutable std::atomic<uint64_t> checksum_ = 0;
};

using SpaceScorerPointer = std::shared_ptr<const SpaceScorer>;

// The distances from one query. Not thread-safe.
class QueryScorer {
 public:
  [[nodiscard]] static Result<QueryScorer> create(SpaceScorerPointer space, std::string_view query_vector);

  const CellQuery& get_query() const { return query_; }

  // passage_vector must come from an embedder of the space.
  uint32_t compute_distance(std::string_view passage_vector);
  uint32_t compute_distance(const DecodedPassage& passage);

 private:
  QueryScorer(SpaceScorerPointer space, CellQuery query)
      : space_(std::move(space)), query_(std::move(query)) {}

  SpaceScorerPointer space_;
  CellQuery query_;                                            // Has only its code in formats 1 and 2.
  absl::flat_hash_map<uint8_t, CellCoordinates> projections_;  // By cell.
  DecodedPassage passage_;
};

}  // namespace driftless
