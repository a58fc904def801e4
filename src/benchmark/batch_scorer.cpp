#include "benchmark/batch_scorer.h"

#include <algorithm>
#include <numeric>

#include "common/hash.h"

namespace driftless {
namespace {

// Subtracts from each distance factor times the dot product of passage and that row of queries.
template <size_t Size>
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
[[gnu::target_clones("avx2", "default")]]
#endif
void subtract_dot_products(const std::array<int8_t, Size>& passage, const int16_t* queries, int32_t factor,
                           std::span<uint32_t> distances) {
  std::array<int16_t, Size> wide_passage;
  std::ranges::copy(passage, wide_passage.begin());
  for (uint32_t& distance : distances) {
    int32_t sum = 0;
    for (size_t index = 0; index < Size; ++index) {
      sum += wide_passage[index] * queries[index];
    }
    distance -= factor * sum;
    queries += Size;
  }
}

uint32_t compute_squared_norm(const Code& code) {
  return std::inner_product(code.begin(), code.end(), code.begin(), 0);
}

}  // namespace

BatchScorer::BatchScorer(SpaceScorerPointer space, std::vector<EncodedVector> query_vectors)
    : space_(std::move(space)), query_vectors_(std::move(query_vectors)) {
  const CellAxes* axes = space_->find_cell_axes();
  const size_t query_count = query_vectors_.size();
  components_.resize(query_count * (axes == nullptr ? kDimensionCount : axes->cell_count * kMaxAxisCount));
  for (uint32_t index = 0; index < query_count; ++index) {
    if (axes == nullptr) {
      const Code code = parse_code(query_vectors_[index]).value();
      std::ranges::copy(code, &components_[index * kDimensionCount]);
      squared_norms_.push_back(compute_squared_norm(code));
      continue;
    }
    const CellQuery query = decode_cell_query(query_vectors_[index]).value();
    for (uint32_t cell = 0; cell < axes->cell_count; ++cell) {
      std::ranges::copy(project_query(*axes, query.code, cell),
                        &components_[(cell * query_count + index) * kMaxAxisCount]);
    }
    for (const QueryTerm& term : query.terms) {
      term_uses_[term.key].push_back({index, static_cast<uint32_t>(term.weight * kTermWeightUnit)});
    }
  }
}

uint32_t BatchScorer::compute_distance(size_t query_index, std::string_view passage_vector) const {
  return QueryScorer::create(space_, query_vectors_[query_index]).value().compute_distance(passage_vector);
}

void BatchScorer::visit_distances(std::span<const EncodedVector> passage_vectors, Visitor visitor) const {
  // A sample of the distances is compared with the definition, so a change to that cannot go unnoticed here.
  const auto check_and_visit = [&](size_t index, std::span<const uint32_t> distances) {
    if (constexpr size_t kCheckInterval = 256; index % kCheckInterval == 0 && !distances.empty()) {
      const size_t query_index = hash_bytes(passage_vectors[index]) % distances.size();
      DRIFTLESS_CHECK(distances[query_index] == compute_distance(query_index, passage_vectors[index]));
    }
    visitor(index, distances);
  };
  if (space_->find_cell_axes() == nullptr) {
    visit_code_distances(passage_vectors, check_and_visit);
  } else {
    visit_cell_distances(passage_vectors, check_and_visit);
  }
}

void BatchScorer::visit_code_distances(std::span<const EncodedVector> passage_vectors,
                                       Visitor visitor) const {
  std::vector<uint32_t> distances(query_vectors_.size());
  for (size_t index = 0; index < passage_vectors.size(); ++index) {
    const Code code = parse_code(passage_vectors[index]).value();
    std::ranges::transform(squared_norms_, distances.begin(),
                           std::bind_front(std::plus(), compute_squared_norm(code)));
    subtract_dot_products(code, components_.data(), 2, distances);
    visitor(index, distances);
  }
}

void BatchScorer::visit_cell_distances(std::span<const EncodedVector> passage_vectors,
                                       Visitor visitor) const {
  // A vector starts with its cell. In that order, a cell's projections stay in the processor's cache.
  std::vector<size_t> order(passage_vectors.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return passage_vectors[index].front(); });
  std::vector<uint32_t> distances(query_vectors_.size());
  CellPassage passage;
  for (const size_t index : order) {
    DRIFTLESS_CHECK(decode_cell_passage(passage_vectors[index], *space_->find_cell_axes(), passage));
    std::ranges::fill(distances, kZeroScoreDistance);
    subtract_dot_products(passage.coordinates,
                          components_.data() + passage.cell * distances.size() * kMaxAxisCount, 1, distances);
    for (const TermKey key : passage.terms) {
      if (const auto uses = term_uses_.find(key); uses != term_uses_.end()) {
        for (const TermUse& use : uses->second) {
          distances[use.query_index] -= use.score;
        }
      }
    }
    visitor(index, distances);
  }
}

}  // namespace driftless
