#include "index/scan/seeding.h"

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
// The typical cosine between the residuals of a query and of its nearest rows.
constexpr double kResidualCosine = 0.35;

struct NearCluster {
  int32_t distance = 0;
  const SearchLayout* layout = nullptr;
  const Cluster* cluster = nullptr;
};

// Returns the nearest clusters, the nearest first.
std::vector<NearCluster> find_nearest_clusters(const Search& search, const QueryPanel& panel,
                                               size_t max_count, ScanWorkspace& workspace) {
  std::vector<NearCluster> clusters;
  Lanes<int32_t> max_distances;
  max_distances.fill(kNoDistance);
  max_distances[0] = std::numeric_limits<int32_t>::max();
  for (const SearchLayout& search_layout : search.layouts) {
    const Layout& layout = *search_layout.view->layout;
    workspace.matches.clear();
    workspace.kernels.scan_rows(
        {layout.centroids.data(), layout.centroid_norms.data(), layout.clusters.size()}, {&panel, 1},
        &max_distances, workspace.matches);
    for (const RowMatch& match : workspace.matches) {
      clusters.push_back({match.distance, &search_layout, &layout.clusters[match.row]});
    }
  }
  const size_t count = std::min(max_count, clusters.size());
  std::ranges::partial_sort(clusters, clusters.begin() + static_cast<ptrdiff_t>(count), {},
                            &NearCluster::distance);
  clusters.resize(count);
  return clusters;
}

// Offers the rows of a cluster whose sketches are nearest to the search's. Taking the best of each of many
// stripes of the cluster gives nearly the same rows as sorting, in a fraction of the time.
void offer_promising_rows(SearchShare& share, const NearCluster& near, SketchPanel& sketches,
                          ScanWorkspace& workspace) {
  const size_t row_count = near.cluster->sketches.row_count;
  // The bound assumes that the residuals are parallel. A shorter one gives a better guess of the distance.
  int8_t& residual = reinterpret_cast<int8_t*>(sketches.trailers[1].data())[kResidualByte];
  residual = static_cast<int8_t>((residual + 127) * kResidualCosine - 127);

  const auto hit_count = static_cast<size_t>(share.search->query.k / share.search->accepted_share);
  workspace.stripes.resize(
      get_panel_count(std::min(row_count, hit_count * kSeedRowsPerHit + kExtraSeedRowCount)));
  workspace.kernels.find_promising_rows(near.cluster->sketches, sketches, 0, workspace.stripes);
  for (const Stripe& stripe : workspace.stripes) {
    for (size_t offset = 0; offset < kLaneCount; ++offset) {
      if (const size_t row = stripe.blocks[offset] * kLaneCount + offset; row < row_count) {
        workspace.verifier.add_entry(share, *near.layout, *near.cluster, near.cluster->get_entry(row));
      }
    }
  }
  workspace.verifier.flush_rows();
}

}  // namespace

WorkCost seed_search(Search& search, ScanWorkspace& workspace) {
  if (search.layouts.empty()) {
    return {};
  }
  SearchShare share{&search, kMaxSeedingCost};
  const QueryPanel panel = make_panel({&search.query.code, 1});
  const size_t max_cluster_count = std::min(kMaxSeedClusterCount, 1 + search.row_count / kRowsPerSeedCluster);
  for (double cluster_count = 0;
       const NearCluster& near : find_nearest_clusters(search, panel, max_cluster_count, workspace)) {
    if (share.is_exhausted() ||
        search.collector.get_max_distance() * kSeedClusterFactor < cluster_count++ * panel.squared_norms[0]) {
      break;
    }
    PrefetchStream stream(near.cluster->sketches.groups[0], near.cluster->sketches.groups[1]);
    workspace.kernels.compute_sketches(*near.cluster->axes, {&panel, 1}, workspace.sketches.data(), stream);
    offer_promising_rows(share, near, workspace.sketches.front(), workspace);
  }
  search.collector.clear_rows();
  return share.cost;
}

}  // namespace driftless
