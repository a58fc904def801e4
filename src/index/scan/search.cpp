#include "index/scan/search.h"

namespace driftless {
namespace {

void offer_duplicates(Search& search, const LayoutView& layout, std::span<const LayoutEntry> entries) {
  std::optional<int32_t> distance;
  for (const LayoutEntry entry : entries) {
    const SegmentView* view = layout.segments[entry.get_segment_index()];
    const uint32_t row = entry.get_row();
    if (view == nullptr) {
      continue;
    }
    if (!distance) {
      distance = compute_distance(search.query.code, remove_bias(view->segment->get_code(row)));
    }
    if (*distance > search.collector.get_max_distance() ||
        (search.passes_filter(*view, row) && is_row_visible(*view, row) &&
         !search.collector.offer_row(*distance, *view->segment, row))) {
      return;
    }
  }
}

}  // namespace

void ComparisonBatch::add_entry(Search& search, const LayoutView& layout, const Cluster& cluster,
                                LayoutEntry entry) {
  if (entry.is_duplicate_list()) {
    offer_duplicates(search, layout, cluster.duplicate_lists[entry.get_list_index()]);
  } else if (const SegmentView* view = layout.segments[entry.get_segment_index()];
             view != nullptr && search.passes_filter(*view, entry.get_row())) {
    add_row(search, *view, entry.get_row());
  }
}

void ComparisonBatch::offer_rows(const Kernels& kernels) {
  distances_.resize(pairs_.size());
  kernels.compute_distances(pairs_, distances_.data());
  for (size_t index = 0; index < targets_.size(); ++index) {
    targets_[index].search->offer_row(distances_[index], *targets_[index].view, targets_[index].row);
  }
  pairs_.clear();
  targets_.clear();
}

SearchPanels::SearchPanels(std::vector<Search*> searches)
    : searches_(std::move(searches)), panels_(get_panel_count(searches_.size())) {
  for (size_t index = 0; index < searches_.size(); ++index) {
    panels_[index / kLaneCount].set_query(index % kLaneCount, searches_[index]->query.code);
  }
}

void SearchPanels::read_max_distances(std::vector<Lanes<int32_t>>& max_distances) const {
  max_distances.resize(panels_.size());
  max_distances.back().fill(kNoDistance);
  for (size_t index = 0; index < searches_.size(); ++index) {
    max_distances[index / kLaneCount][index % kLaneCount] = searches_[index]->collector.get_max_distance();
  }
}

}  // namespace driftless
