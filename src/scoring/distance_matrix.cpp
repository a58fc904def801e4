#include "scoring/distance_matrix.h"

#include "common/concurrency/parallel.h"

namespace driftless {
namespace {

constexpr size_t kPassagesPerTask = 1024;

// Decodes each passage once for all queries, and looks its terms up among theirs.
class CellQueryBatch {
 public:
  CellQueryBatch(const CellAxes& axes, std::span<const EncodedVector> vectors)
      : axes_(axes), query_count_(vectors.size()), projections_(axes.cell_count * query_count_) {
    std::vector<Code> codes;
    for (const EncodedVector& vector : vectors) {
      const CellQuery query = decode_cell_query(vector).value();
      for (const QueryTerm& term : query.terms) {
        term_scores_[term.key].push_back({codes.size(), term.weight * kTermWeightUnit});
      }
      codes.push_back(query.code);
    }
    run_in_parallel(axes.cell_count, 1, [&](size_t cell, size_t /*count*/) {
      for (size_t query = 0; query < query_count_; ++query) {
        projections_[cell * query_count_ + query] = project_query(axes, codes[query], cell);
      }
    });
  }

  void compute_distances(std::string_view vector, std::span<uint32_t> distances) const {
    thread_local CellPassage passage;
    DRIFTLESS_CHECK(decode_cell_passage(vector, axes_, passage));
    for (size_t query = 0; query < query_count_; ++query) {
      distances[query] =
          compute_cell_distance({}, projections_[passage.cell * query_count_ + query], passage);
    }
    for (const TermKey key : passage.terms) {
      if (const auto entry = term_scores_.find(key); entry != term_scores_.end()) {
        for (const auto& [query, score] : entry->second) {
          distances[query] -= score;
        }
      }
    }
  }

 private:
  const CellAxes& axes_;
  size_t query_count_;
  std::vector<CellCoordinates> projections_;  // [cell][query]
  // The queries that have each term, with the score that it adds.
  absl::flat_hash_map<TermKey, std::vector<std::pair<size_t, int32_t>>> term_scores_;
};

}  // namespace

std::vector<uint32_t> compute_distance_matrix(const SpaceScorerPointer& space,
                                              std::span<const EncodedVector> queries,
                                              std::span<const EncodedVector> passages) {
  std::vector<uint32_t> matrix(queries.size() * passages.size());
  if (space->find_cell_axes() == nullptr) {
    run_in_parallel(passages.size(), kPassagesPerTask, [&](size_t first, size_t count) {
      for (size_t query = 0; query < queries.size(); ++query) {
        QueryScorer scorer = QueryScorer::create(space, queries[query]).value();
        for (size_t passage = first; passage < first + count; ++passage) {
          matrix[query * passages.size() + passage] = scorer.compute_distance(passages[passage]);
        }
      }
    });
    return matrix;
  }
  const CellQueryBatch batch(*space->find_cell_axes(), queries);
  run_in_parallel(passages.size(), kPassagesPerTask, [&](size_t first, size_t count) {
    std::vector<uint32_t> column(queries.size());
    for (size_t passage = first; passage < first + count; ++passage) {
      batch.compute_distances(passages[passage], column);
      for (size_t query = 0; query < queries.size(); ++query) {
        matrix[query * passages.size() + passage] = column[query];
      }
    }
  });
  return matrix;
}

}  // namespace driftless
