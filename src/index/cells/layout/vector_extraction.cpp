#include "index/cells/layout/vector_extraction.h"

#include <absl/container/flat_hash_map.h>

namespace driftless {

VectorExtraction::VectorExtraction(std::vector<SegmentView> segments, std::vector<LayoutPointer> layouts)
    : segments_(std::move(segments)), layouts_(std::move(layouts)) {
  for (const SegmentView& view : segments_) {
    columns_.push_back(std::make_shared<CellColumn>(view.row_count, PageSize::kSmall));
  }
  for (const LayoutPointer& pointer : layouts_) {
    const CellLayout& layout = get_cell_layout(pointer);
    if (std::ranges::any_of(layout.match_segments(segments_), std::identity())) {
      for (const Partition& partition : layout.partitions) {
        partitions_.emplace_back(&layout, &partition);
      }
    }
  }
}

std::shared_ptr<VectorColumn> VectorExtraction::find_column(const Segment& segment) const {
  const auto view =
      std::ranges::find(segments_, &segment, [](const SegmentView& other) { return other.segment.get(); });
  return has_failed_ || view == segments_.end() ? nullptr : columns_[view - segments_.begin()];
}

size_t VectorExtraction::start_next_phase() {
  return std::exchange(has_started_, true) ? 0 : partitions_.size();
}

double VectorExtraction::run_phase_step(size_t step) {
  const auto [layout, partition] = partitions_[step];
  const std::vector<const SegmentView*> segments = layout->match_segments(segments_);
  if (!partition->verify_checksum()) {
    if (layout->has_visible_rows(*partition, segments)) {
      has_failed_ = true;
    }
    return 0;
  }
  const auto is_needed = [&](LayoutEntry row) { return is_entry_visible(segments, row); };
  SlotSet selection;
  absl::flat_hash_map<Slot, CellPassage> passages;
  for (const CellRange& range : partition->ranges) {
    for (uint32_t slot = range.get_first_slot(); slot < range.get_first_slot() + range.slot_count; ++slot) {
      if (std::ranges::any_of(partition->get_rows(range.get_element(slot)), is_needed)) {
        selection.insert(slot);
        passages[slot] = {static_cast<uint8_t>(range.cell), partition->get_coordinates(range, slot)};
      }
    }
  }
  partition->postings.visit_postings(selection, [&](TermKey key, std::span<const Slot> slots) {
    for (const Slot slot : slots) {
      passages[slot].terms.push_back(key);
    }
  });
  for (auto& [slot, passage] : passages) {
    std::ranges::sort(passage.terms);
    const EncodedVector vector = encode_cell_passage(passage, partition->axis_count);
    const MutexLock lock(mutex_);
    for (const LayoutEntry row : partition->get_rows(partition->find_range(slot)->get_element(slot))) {
      if (is_needed(row)) {
        columns_[segments[row.get_segment_index()] - segments_.data()]->set_vector(row.get_row(), vector);
      }
    }
  }
  return 0;
}

}  // namespace driftless
