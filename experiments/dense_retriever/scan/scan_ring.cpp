#include "index/dense/scan/scan_ring.h"

namespace driftless {
namespace {

constexpr size_t kMaxSectorCount = 64;
constexpr size_t kMinSectorClusterCount = 8;
constexpr size_t kSectorRowCount = 16384;
static_assert(Segment::kMaxCapacity / kSectorRowCount <= kMaxSectorCount);

size_t count_sectors(const DenseLayout& layout) {
  return std::clamp<size_t>(layout.clusters.size() / kMinSectorClusterCount, 1, kMaxSectorCount);
}

}  // namespace

size_t ScanRing::add_search(ScheduledSearch* owner, const DenseSearch& search) {
  size_t total_count = 0;
  const auto add_visitor = [&](Source& source, size_t source_index, size_t sector_count) {
    source.visitors.push_back({{owner, source_index}, ~uint64_t{0} >> (kMaxSectorCount - sector_count)});
    total_count += sector_count;
  };
  for (size_t index = 0; index < search.layouts.size(); ++index) {
    const DenseLayout& layout = get_dense_layout(search.layouts[index].view->layout);
    Source& source = sources_[{reinterpret_cast<uintptr_t>(&layout)}];
    source.layout = &layout;
    add_visitor(source, index, count_sectors(layout));
  }
  for (size_t index = 0; index < search.first_uncovered_rows.size(); ++index) {
    const auto [segment, first_row] = search.first_uncovered_rows[index];
    const SegmentView& view = *search.segments[segment];
    add_visitor(sources_[{reinterpret_cast<uintptr_t>(view.segment.get()), first_row}], index,
                (view.row_count - first_row - 1) / kSectorRowCount + 1);
  }
  return total_count;
}

size_t ScanRing::remove_search(const ScheduledSearch* owner) {
  size_t sector_count = 0;
  for (auto& [key, source] : sources_) {
    std::erase_if(source.visitors, [&](const Visitor& visitor) {
      sector_count += visitor.member.search == owner ? std::popcount(visitor.unvisited_sectors) : 0;
      return visitor.member.search == owner;
    });
  }
  std::erase_if(sources_, [](const auto& entry) { return entry.second.visitors.empty(); });
  return sector_count;
}

bool ScanRing::take_sector(absl::FunctionRef<bool(const ScheduledSearch*)> is_runnable, Sector& sector) {
  auto entry = sources_.lower_bound(cursor_source_);
  // The cursor's source is examined twice: after the cursor, and finally before it.
  for (size_t attempt = 0; attempt <= sources_.size() && !sources_.empty(); ++attempt, ++entry) {
    entry = entry == sources_.end() ? sources_.begin() : entry;
    auto& [key, source] = *entry;
    uint64_t needed_sectors = 0;
    for (const Visitor& visitor : source.visitors) {
      needed_sectors |= is_runnable(visitor.member.search) ? visitor.unvisited_sectors : 0;
    }
    needed_sectors &= attempt == 0 && key == cursor_source_ ? sectors_after_cursor_ : ~uint64_t{0};
    if (needed_sectors == 0) {
      continue;
    }

    const size_t index = std::countr_zero(needed_sectors);
    cursor_source_ = key;
    sectors_after_cursor_ = ~uint64_t{1} << index;
    sector.is_layout = source.layout != nullptr;
    const auto get_boundary = [layout = source.layout, first_row = key.first_row](size_t sector_index) {
      return layout != nullptr ? layout->clusters.size() * sector_index / count_sectors(*layout)
                               : first_row + sector_index * kSectorRowCount;
    };
    sector.begin = get_boundary(index);
    sector.end = get_boundary(index + 1);
    sector.members.clear();
    for (Visitor& visitor : source.visitors) {
      if ((visitor.unvisited_sectors >> index & 1) != 0 && is_runnable(visitor.member.search)) {
        visitor.unvisited_sectors ^= uint64_t{1} << index;
        sector.members.push_back(visitor.member);
      }
    }
    std::erase_if(source.visitors, [](const Visitor& visitor) { return visitor.unvisited_sectors == 0; });
    if (source.visitors.empty()) {
      sources_.erase(entry);
    }
    return true;
  }
  return false;
}

}  // namespace driftless
