#include "index/scan/shared_scans.h"

namespace driftless {
namespace {

void prefetch_bytes(const void* address, size_t size_bytes) {
  for (size_t offset = 0; offset < size_bytes; offset += 64) {
    __builtin_prefetch(static_cast<const char*>(address) + offset, 0, 2);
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

void LayoutScan::scan_cluster(const Cluster& cluster, const Cluster* upcoming_cluster,
                              ScanWorkspace& workspace) {
  std::call_once(panels_flag_, [&] { panels_.emplace(searches_); });
  const std::span<const QueryPanel> panels = panels_->get_panels();
  workspace.sketches.resize(std::max(workspace.sketches.size(), panels.size()));
  prefetch_bytes(cluster.sketches.boxes, get_tile_count(cluster.sketches.row_count) * sizeof(TileBox));
  for (size_t panel = 0; panel < panels.size(); ++panel) {
    if (upcoming_cluster != nullptr) {
      const size_t part_bytes = sizeof(ClusterAxes) / panels.size();
      prefetch_bytes(reinterpret_cast<const char*>(upcoming_cluster->axes) + panel * part_bytes, part_bytes);
    }
    workspace.kernels.compute_sketches(*cluster.axes, panels[panel], workspace.sketches[panel]);
  }
  panels_->read_max_distances(workspace.max_distances);
  workspace.kernels.filter_cluster(cluster.sketches, {workspace.sketches.data(), panels.size()},
                                   workspace.max_distances.data(), workspace.filter);
  for (const auto [row, query] : workspace.filter.candidates) {
    workspace.comparisons.add_entry(*searches_[query], *views_[query], cluster, cluster.entries[row]);
  }
  workspace.comparisons.offer_rows(workspace.kernels);
  workspace.covered_pair_count += cluster.sketches.row_count * searches_.size();
  workspace.candidate_count += workspace.filter.candidates.size();
}

}  // namespace driftless
