#include "index/dense/scan/seeding.h"

#include <algorithm>

namespace driftless {
namespace {

// Seeding pays in proportion to the rows that follow it.
constexpr size_t kRowsPerSeedCluster = 700'000;
constexpr size_t kMaxSeedClusterCount = 16;
constexpr WorkCost kMaxSeedingCost = std::chrono::microseconds(600);
// A search costs the more, the greater its maximum distance. So it is seeded from this many clusters times
// the ratio of that distance to its squared norm.
constexpr double kSeedClusterFactor = 8;
// Of a cluster, this many rows per requested hit are compared, plus the constant.
constexpr size_t kSeedRowsPerHit = 2;
constexpr size_t kExtraSeedRowCount = 60;

struct NearCluster {
  int32_t distance = 0;
  const SearchLayout* layout = nullptr;
  const Cluster* cluster = nullptr;
};

// Returns the nearest clusters, the nearest first.
std::vector<NearCluster> find_nearest_clusters(const DenseSearch& search, size_t max_count,
                                               const Kernels& kernels) {
  constexpr size_t kBatchSize = 512;
  std::array<CodePair, kBatchSize> pairs;
  std::array<int32_t, kBatchSize> distances;
  std::vector<NearCluster> nearest;
  for (const SearchLayout& search_layout : search.layouts) {
    const DenseLayout& layout = get_dense_layout(search_layout.view->layout);
    for (size_t first = 0; first < layout.clusters.size(); first += kBatchSize) {
      const size_t count = std::min(kBatchSize, layout.clusters.size() - first);
      for (size_t index = 0; index < count; ++index) {
        pairs[index] = {&layout.centroids[first + index], &search.code};
      }
      kernels.compute_distances({pairs.data(), count}, distances.data());
      for (size_t index = 0; index < count; ++index) {
        if (nearest.size() < max_count || distances[index] < nearest.back().distance) {
          nearest.insert(std::ranges::upper_bound(nearest, distances[index], {}, &NearCluster::distance),
                         {distances[index], &search_layout, &layout.clusters[first + index]});
          nearest.resize(std::min(max_count, nearest.size()));
        }
      }
    }
  }
  return nearest;
}

// Offers about row_count rows of chunk with high scores. Taking the best of each of many stripes of the chunk
// gives nearly the same rows as sorting, in a fraction of the time.
void offer_promising_rows(SearchShare& share, const NearCluster& near, const SketchChunk& chunk,
                          size_t row_count, DenseWorkspace& workspace) {
  std::array<Lanes<int32_t>, kMaxChunkTileCount * kSketchTileBlockCount> scores;
  workspace.kernels.estimate_row_scores(chunk, workspace.filter.queries, scores.data());
  const auto block_count = static_cast<int32_t>(get_panel_count(chunk.get_row_count()));
  const auto stripe_count = std::min(block_count, static_cast<int32_t>(get_panel_count(row_count)));
  // A score's low bits are replaced by its block, so that the maximum identifies the row.
  constexpr int32_t kBlockBits = scores.size() - 1;
  static_assert(std::has_single_bit(scores.size()));
  for (int32_t stripe = 0; stripe < stripe_count; ++stripe) {
    Lanes<int32_t> best;
    best.fill(std::numeric_limits<int32_t>::min());
    for (int32_t block = stripe; block < block_count; block += stripe_count) {
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        best[lane] = std::max(best[lane], (scores[block][lane] & ~kBlockBits) | block);
      }
    }
    for (const int32_t score : best) {
      __builtin_prefetch(&chunk.get_tags()[score & kBlockBits]);
    }
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      if (const size_t block = best[lane] & kBlockBits; block * kLaneCount + lane < chunk.get_row_count()) {
        workspace.verifier.add_entry(share, *near.layout, *near.cluster,
                                     std::bit_cast<LayoutEntry>(chunk.get_tags()[block][lane]));
      }
    }
  }
}

}  // namespace

WorkCost seed_search(DenseSearch& search, DenseWorkspace& workspace) {
  SearchShare share{&search, kMaxSeedingCost};
  SketchBatch& batch = workspace.filter.queries;
  batch.size = 0;
  batch.add_code(search.code, search.squared_norm);
  const auto hit_count = static_cast<size_t>(search.query.k / search.accepted_share);
  const size_t cluster_row_count =
      std::min<size_t>(hit_count * kSeedRowsPerHit + kExtraSeedRowCount, Segment::kMaxCapacity);
  const size_t max_cluster_count =
      std::min<size_t>(kMaxSeedClusterCount, 1 + search.row_count / kRowsPerSeedCluster);
  for (double cluster_count = 0;
       const NearCluster& near : find_nearest_clusters(search, max_cluster_count, workspace.kernels)) {
    if (share.is_exhausted() ||
        search.collector.get_max_distance() * kSeedClusterFactor < cluster_count++ * search.squared_norm) {
      break;
    }
    workspace.kernels.sketch_first_stages(*near.cluster->axes, batch);
    for (const SketchChunk& chunk : near.cluster->chunks) {
      offer_promising_rows(share, near, chunk, cluster_row_count / near.cluster->chunks.size(), workspace);
    }
    workspace.verifier.flush_rows();
  }
  search.collector.clear_rows();
  return share.cost;
}

}  // namespace driftless
