#include "index/scan/shared_scans.h"

namespace driftless {
namespace {

// Fewer rows at a time would not hide the latency of memory.
constexpr size_t kMinComparisonCount = 512;

[[gnu::always_inline]] inline void prefetch_boxes(const ClusterSketches& sketches) {
  for (size_t tile = 0; tile < get_tile_count(sketches.row_count); tile += 2) {
    __builtin_prefetch(&sketches.boxes[tile]);
  }
}

}  // namespace

void SegmentScan::add_search(Search& search, const SegmentView& view) {
  end_row_ = std::max(end_row_, view.row_count);
  searches_.push_back(&search);
  views_.push_back(&view);
}

void SegmentScan::run(ScanWorkspace& workspace) const {
  const Segment& segment = *views_.front()->segment;
  const SearchPanels panels(searches_);
  visit_chunks(first_row_, end_row_, [&](size_t begin, size_t end) {
    panels.read_max_distances(workspace.max_distances);
    workspace.matches.clear();
    workspace.kernels.scan_rows(segment.get_rows(begin, end), panels.get_panels(),
                                workspace.max_distances.data(), workspace.matches);
    for (const auto [row, query, distance] : workspace.matches) {
      if (searches_[query]->passes_filter(*views_[query], begin + row)) {
        searches_[query]->offer_row(distance, *views_[query], begin + row);
      }
    }
  });
  workspace.scanned_pair_count += (end_row_ - first_row_) * searches_.size();
}

void LayoutScan::add_search(Search& search, const LayoutView& view) {
  searches_.push_back(&search);
  views_.push_back(&view);
}

void LayoutScan::run(std::span<const Cluster> clusters, ScanWorkspace& workspace) {
  std::call_once(panels_flag_, [&] { panels_.emplace(searches_); });
  const std::span<const QueryPanel> panels = panels_->get_panels();
  workspace.sketches.resize(std::max(workspace.sketches.size(), panels.size()));
  FilterWorkspace& filter = workspace.filter;
  for (const Cluster& cluster : clusters) {
    prefetch_boxes(cluster.sketches);
    workspace.kernels.compute_sketches(*cluster.axes, panels, workspace.sketches.data());
    panels_->read_max_distances(workspace.max_distances);
    workspace.kernels.filter_cluster(cluster.sketches, {workspace.sketches.data(), panels.size()},
                                     workspace.max_distances.data(), filter);
    for (size_t index = 0; index < filter.candidate_count; ++index) {
      const uint32_t query = filter.candidate_queries[index];
      workspace.comparisons.add_entry(*searches_[query], *views_[query], cluster,
                                      std::bit_cast<LayoutEntry>(filter.candidate_tags[index]));
    }
    if (workspace.comparisons.get_row_count() >= kMinComparisonCount) {
      workspace.comparisons.offer_rows(workspace.kernels);
    }
    workspace.covered_pair_count += cluster.sketches.row_count * searches_.size();
    workspace.candidate_count += filter.candidate_count;
  }
  workspace.comparisons.offer_rows(workspace.kernels);
}

}  // namespace driftless
