#include "index/layout/layout_set.h"

namespace driftless {

LayoutSet::LayoutSet(std::span<const LayoutPointer> set_layouts, FlushedEnds member_ends)
    : flushed_ends(std::move(member_ends)) {
  for (const LayoutPointer& layout : set_layouts) {
    std::vector<uint32_t>& indexes = layouts.emplace_back(LayoutView{layout}).segment_indexes;
    indexes.reserve(layout->ranges.size());
    for (const SegmentRange& range : layout->ranges) {
      indexes.push_back(
          segment_indexes.try_emplace(range.segment_number, segment_indexes.size()).first->second);
    }
  }
}

}  // namespace driftless
