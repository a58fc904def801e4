#include "index/scan/seeding.h"

#include <algorithm>

#include "index/scan/shared_scans.h"

namespace driftless {
namespace {

// Seeding pays in proportion to the rows that follow it.
constexpr size_t kRowsPerSeedCluster = 700'000;
constexpr size_t kMaxSeedClusterCount = 16;
// A search costs the more, the greater its maximum distance. So it is seeded from this many clusters times
// the ratio of that distance to its squared norm.
constexpr double kSeedClusterFactor = 8;
// Of a cluster, this many rows per requested hit are compared, plus the constant.
constexpr size_t kSeedRowsPerHit = 2;
constexpr size_t kExtraSeedRowCount = 60;
// The typical cosine between the residuals of a query and of its nearest rows.
constexpr double kResidualCosine = 0.35;
// The bounds work well enough below this multiple of the query's squared norm, so sampling is skipped.
constexpr double kMaxEasyDistanceRatio = 0.6;
constexpr size_t kSampledTileCount = 32;
constexpr size_t kSampledStage = 2;

struct NearCluster {
  bool operator<(const NearCluster& other) const { return distance < other.distance; }

  int32_t distance = 0;
  const LayoutView* layout = nullptr;
  const Cluster* cluster = nullptr;
};
using NearClusters = std::vector<NearCluster>;

// Returns the nearest clusters of each search, the nearest first.
std::vector<NearClusters> find_nearest_clusters(const SearchPanels& panels,
                                                std::span<const LayoutView* const> layouts, size_t max_count,
                                                ScanWorkspace& workspace) {
  std::vector<NearClusters> nearest(panels.get_searches().size());
  Lanes<int32_t> max_distances;
  max_distances.fill(kNoDistance);
  std::fill_n(max_distances.begin(), nearest.size(), std::numeric_limits<int32_t>::max());
  for (const LayoutView* view : layouts) {
    const Layout& layout = *view->layout;
    visit_chunks(0, layout.clusters.size(), [&](size_t begin, size_t end) {
      workspace.matches.clear();
      workspace.kernels.scan_rows({&layout.centroids[begin], &layout.centroid_norms[begin], end - begin},
                                  panels.get_panels(), &max_distances, workspace.matches);
      for (const auto [row, lane, distance] : workspace.matches) {
        NearClusters& clusters = nearest[lane];
        const NearCluster cluster{distance, view, &layout.clusters[begin + row]};
        clusters.insert(std::upper_bound(clusters.begin(), clusters.end(), cluster), cluster);
        if (clusters.size() > max_count) {
          clusters.pop_back();
          max_distances[lane] = clusters.back().distance;
        }
      }
    });
  }
  return nearest;
}

// Offers the rows of a cluster whose sketches are nearest to the search's. Taking the best of each of many
// stripes of the cluster gives nearly the same rows as sorting, in a fraction of the time.
void offer_promising_rows(Search& search, const NearCluster& near, SketchPanel& sketches, size_t lane,
                          ScanWorkspace& workspace) {
  const size_t row_count = near.cluster->sketches.row_count;
  // The bound assumes that the residuals are parallel. A shorter one gives a better guess of the distance.
  int8_t& residual = reinterpret_cast<int8_t*>(&sketches.trailers[1][lane])[kResidualByte];
  residual = static_cast<int8_t>((residual + 127) * kResidualCosine - 127);

  const auto hit_count = static_cast<size_t>(search.query.k / search.accepted_share);
  workspace.stripes.resize(
      get_panel_count(std::min(row_count, hit_count * kSeedRowsPerHit + kExtraSeedRowCount)));
  workspace.kernels.find_promising_rows(near.cluster->sketches, sketches, lane, workspace.stripes);
  for (const Stripe& stripe : workspace.stripes) {
    for (size_t offset = 0; offset < kLaneCount; ++offset) {
      if (const size_t row = stripe.blocks[offset] * kLaneCount + offset; row < row_count) {
        workspace.comparisons.add_entry(search, *near.layout, *near.cluster, near.cluster->get_entry(row));
      }
    }
  }
  workspace.comparisons.offer_rows(workspace.kernels);
}

bool is_hard(const Search& search) {
  return search.collector.get_max_distance() >
         kMaxEasyDistanceRatio * compute_squared_norm(search.query.code);
}

// Runs the bounds on some tiles. Always the same ones, so that they tend to be cached.
void estimate_survival(const SearchPanels& panels, std::span<const LayoutView* const> layouts,
                       size_t layout_row_count, ScanWorkspace& workspace) {
  panels.read_max_distances(workspace.max_distances);
  FilterWorkspace& filter = workspace.filter;
  filter.stream = {};  // The last scan's stream may point into a layout that no longer exists.
  const auto earlier_pair_counts = filter.block_pair_counts;
  Lanes<int32_t> stage_counts{};
  Lanes<int32_t> candidate_counts{};
  size_t sampled_row_count = 0;
  auto view = layouts.begin();
  for (size_t sample = 0, skipped_row_count = 0; sample < kSampledTileCount; ++sample) {
    const size_t position = sample * layout_row_count / kSampledTileCount;
    for (; position >= skipped_row_count + (*view)->layout->row_count; ++view) {
      skipped_row_count += (*view)->layout->row_count;
    }
    const Layout& layout = *(*view)->layout;
    const Cluster& cluster =
        layout.clusters[(position - skipped_row_count) * layout.clusters.size() / layout.row_count];
    const ClusterSketches tile =
        cluster.sketches.select_tiles(sample % get_tile_count(cluster.sketches.row_count), 1);
    workspace.kernels.compute_sketches(*cluster.axes, panels.get_panels(), workspace.sketches.data(),
                                       filter.stream);
    filter.block_pair_counts = {};
    workspace.kernels.filter_cluster(tile, {workspace.sketches.data(), 1}, workspace.max_distances.data(),
                                     workspace.filter);
    for (const uint32_t lane :
         std::span(workspace.filter.candidate_queries).first(workspace.filter.candidate_count)) {
      ++candidate_counts[lane];
    }
    for (const uint32_t pair :
         std::span(filter.pairs[kSampledStage])
             .first(filter.block_pair_counts[kSampledStage] / kPairBlockCounts[kSampledStage])) {
      stage_counts[FilterWorkspace::get_query(pair)] += kLaneCount * kPairBlockCounts[kSampledStage];
    }
    sampled_row_count += tile.row_count;
  }
  filter.block_pair_counts = earlier_pair_counts;
  // An easy search has all its candidates in a few tiles, and one of those in the sample would mislead.
  for (size_t lane = 0; lane < panels.get_searches().size(); ++lane) {
    if (Search& search = *panels.get_searches()[lane]; is_hard(search)) {
      search.stage_share = stage_counts[lane] / static_cast<double>(sampled_row_count);
      search.candidate_share = candidate_counts[lane] / static_cast<double>(sampled_row_count);
    }
  }
}

}  // namespace

void seed_searches(std::span<Search* const> searches, ScanWorkspace& workspace) {
  std::vector<const LayoutView*> layouts;
  size_t layout_row_count = 0;
  for (const IndexSnapshotPointer& snapshot : searches.front()->snapshots) {
    for (const LayoutView& view : snapshot->get_layouts()) {
      layouts.push_back(&view);
      layout_row_count += view.layout->row_count;
    }
  }

  const SearchPanels panels({searches.begin(), searches.end()});
  const std::vector<NearClusters> nearest = find_nearest_clusters(
      panels, layouts, std::min(kMaxSeedClusterCount, 1 + layout_row_count / kRowsPerSeedCluster), workspace);
  bool is_any_hard = false;
  for (size_t lane = 0; lane < searches.size(); ++lane) {
    Search& search = *searches[lane];
    const double squared_norm = panels.get_panels().front().squared_norms[lane];
    for (double cluster_count = 0; const NearCluster& near : nearest[lane]) {
      if (search.collector.get_max_distance() * kSeedClusterFactor < cluster_count++ * squared_norm) {
        break;
      }
      PrefetchStream stream(near.cluster->sketches.groups[0], near.cluster->sketches.groups[1]);
      workspace.kernels.compute_sketches(*near.cluster->axes, panels.get_panels(), workspace.sketches.data(),
                                         stream);
      offer_promising_rows(search, near, workspace.sketches.front(), lane, workspace);
    }
    search.collector.forget_rows();
    search.is_seeded = true;
    is_any_hard |= is_hard(search);
  }
  if (is_any_hard) {
    estimate_survival(panels, layouts, layout_row_count, workspace);
  }
}

}  // namespace driftless
