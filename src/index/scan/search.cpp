#include "index/scan/search.h"

namespace driftless {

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
        (search.accepts_row(*view, row) && !search.collector.offer_row(*distance, *view->segment, row))) {
      return;
    }
  }
}

void ComparisonBatch::grow() {
  pairs_.resize(2 * row_count_ + 1);
  targets_.resize(pairs_.size());
  distances_.resize(pairs_.size());
}

void ComparisonBatch::offer_rows(const Kernels& kernels) {
  kernels.compute_distances({pairs_.data(), row_count_}, distances_.data());
  for (size_t index = 0; index < row_count_; ++index) {
    targets_[index].search->offer_row(distances_[index], *targets_[index].view, targets_[index].row);
  }
  row_count_ = 0;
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
