#include "index/dense/scan/method_choice.h"

namespace driftless {
namespace {

// The bounds work well below this multiple of the query's squared norm, so such a search is not sampled.
constexpr double kMaxEasyDistanceRatio = 0.6;
constexpr double kEasyCost = 0.3;
constexpr size_t kSampledChunkCount = 3;
// Per pair of a row and a query, in exhaustive comparisons. See journal/scan-kernels.md.
constexpr std::array<double, kStageCount> kStageCosts = {0.22, 0.45, 0.61, 0.7};
constexpr double kCandidateCost = 55;

constexpr double kAveragedSearchCount = 64;
constexpr double kMaxRecordedCost = 3;
// The exhaustive scan also reads twice the memory, and has unused lanes.
constexpr double kMaxPrunedCost = 1.3;
// Both methods run for one rotation after a change, so returning to the layouts has lower limits.
constexpr double kHysteresisFactor = 0.75;

}  // namespace

double estimate_pruned_cost(const DenseSearch& search, DenseWorkspace& workspace) {
  const int32_t max_distance = search.collector.get_max_distance();
  if (max_distance <= kMaxEasyDistanceRatio * search.squared_norm) {
    return kEasyCost;
  }
  const SearchLayout largest = std::ranges::max(
      search.layouts, {}, [](const SearchLayout& layout) { return layout.view->layout->row_count; });
  const std::vector<Cluster>& clusters = get_dense_layout(largest.view->layout).clusters;
  FilterWorkspace& filter = workspace.filter;
  filter.queries.size = 0;
  filter.queries.add_code(search.code, search.squared_norm);
  filter.queries.max_distances[0] = max_distance;
  const auto earlier_pair_counts = std::exchange(filter.block_pair_counts, {});
  const auto earlier_shares = std::exchange(filter.needed_shares, {});
  double cost = 0;
  size_t row_count = 0;
  for (size_t sample = 0; sample < kSampledChunkCount; ++sample) {
    // Searches sample different clusters, so that their errors cancel in the average.
    const Cluster& cluster =
        clusters[(max_distance + sample * clusters.size() / kSampledChunkCount) % clusters.size()];
    const SketchChunk& chunk = cluster.chunks[sample % cluster.chunks.size()];
    workspace.kernels.sketch_first_stages(*cluster.axes, filter.queries);
    workspace.kernels.filter_chunk(*cluster.axes, chunk, {chunk.get_boxes(), &chunk}, filter);
    cost += kCandidateCost * static_cast<double>(filter.candidate_count);
    row_count += chunk.get_row_count();
  }
  for (size_t stage = 0; stage < kStageCount; ++stage) {
    cost += kStageCosts[stage] * static_cast<double>(filter.block_pair_counts[stage] * kLaneCount);
  }
  filter.block_pair_counts = earlier_pair_counts;
  filter.needed_shares = earlier_shares;
  return cost / static_cast<double>(row_count);
}

// Fewer searches than lanes cost the exhaustive scan as much as that many.
void MethodChoice::record_search(double pruned_cost, size_t active_count) {
  mean_pruned_cost_ += (std::min(pruned_cost, kMaxRecordedCost) - mean_pruned_cost_) / kAveragedSearchCount;
  mean_active_count_ += (static_cast<double>(active_count) - mean_active_count_) / kAveragedSearchCount;
  const double limit = is_exhaustive_ ? kHysteresisFactor : 1;
  is_exhaustive_ = mean_pruned_cost_ > limit * kMaxPrunedCost && mean_active_count_ > limit * kLaneCount;
}

}  // namespace driftless
