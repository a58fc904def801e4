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
      searches_[query]->offer_row(distance, *views_[query], begin + row);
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
  // Equal parts, if one call of the kernel cannot take all.
  const size_t part_count = (panels.size() - 1) / FilterWorkspace::kMaxPanelCount + 1;
  for (const Cluster& cluster : clusters) {
    prefetch_boxes(cluster.sketches);
    // Most blocks of the last stage are needed by no search.
    workspace.filter.stream = {cluster.sketches.groups[0], cluster.sketches.groups.back()};
    panels_->read_max_distances(workspace.max_distances);
    for (size_t part = 0; part < part_count; ++part) {
      search_cluster(cluster, panels.size() * part / part_count, panels.size() * (part + 1) / part_count,
                     workspace);
    }
    workspace.covered_pair_count += cluster.sketches.row_count * searches_.size();
  }
  workspace.comparisons.offer_rows(workspace.kernels);
}

void LayoutScan::search_cluster(const Cluster& cluster, size_t first_panel, size_t end_panel,
                                ScanWorkspace& workspace) const {
  const std::span<SketchPanel> sketches = std::span(workspace.sketches).first(end_panel - first_panel);
  FilterWorkspace& filter = workspace.filter;
  workspace.kernels.compute_sketches(*cluster.axes,
                                     panels_->get_panels().subspan(first_panel, sketches.size()),
                                     sketches.data(), filter.stream);
  workspace.kernels.filter_cluster(cluster.sketches, sketches, &workspace.max_distances[first_panel], filter);
  for (size_t index = 0; index < filter.candidate_count; ++index) {
    const size_t query = first_panel * kLaneCount + filter.candidate_queries[index];
    workspace.comparisons.add_entry(*searches_[query], *views_[query], cluster,
                                    std::bit_cast<LayoutEntry>(filter.candidate_tags[index]));
  }
  if (workspace.comparisons.get_row_count() >= kMinComparisonCount) {
    workspace.comparisons.offer_rows(workspace.kernels);
  }
  workspace.candidate_count += filter.candidate_count;
}

}  // namespace driftless
