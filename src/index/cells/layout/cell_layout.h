// The layout of model format 3. It holds the only copy in memory of its rows' vectors.
#pragma once

#include <deque>
#include <optional>

#include "common/concurrency/mutex.h"
#include "index/cells/filter/filter_index.h"
#include "index/cells/layout/range_summary.h"
#include "index/cells/layout/term_directory.h"

namespace driftless {

// Allocates the bytes of a layout's partitions, which are freed together. Thread-safe.
class PartitionStorage {
 public:
  // The result is zeroed, and begins a cache line.
  std::span<std::byte> allocate(size_t size_bytes, PageSize page_size);
  // The same for whole cache lines that every search reads. They share a few pages, and so few TLB entries.
  std::span<std::byte> allocate_hot_lines(size_t size_bytes, PageSize page_size);

 private:
  std::span<std::byte> take_bytes(size_t size_bytes, PageSize page_size) EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::deque<MappedArray<std::byte>> mappings_ GUARDED_BY(mutex_);
  std::span<std::byte> free_bytes_ GUARDED_BY(mutex_);
  std::span<std::byte> free_hot_bytes_ GUARDED_BY(mutex_);
};

struct CellLayout : Layout {
  // The rows of one of the layout's ranges.
  struct SegmentSlots {
    uint32_t first_row;
    uint32_t end_row;
    size_t first_index;  // In `slots`.
  };
  struct Location {
    const Partition* partition;
    Slot slot;
  };

  // Returns the slot, counted over all partitions, of each row from first_row on. That of a row that was
  // deleted before the layout was built is zero.
  std::span<const uint32_t> get_slots(size_t segment_index) const {
    const SegmentSlots& segment = segment_slots[segment_index];
    return {slots->data() + segment.first_index, segment.end_row - segment.first_row};
  }
  std::span<const uint32_t> get_slots(RowRun run) const {
    const size_t index = run.first_row.get_segment_index();
    return get_slots(index).subspan(run.first_row.get_row() - segment_slots[index].first_row, run.row_count);
  }
  uint32_t get_slot(LayoutEntry row) const {
    return get_slots(
        row.get_segment_index())[row.get_row() - segment_slots[row.get_segment_index()].first_row];
  }
  // Calls visit with each row of the runs, and its slot. Even a damaged slot number lies in word_partitions.
  template <typename Visitor>
  void visit_slots(std::span<const RowRun> runs, Visitor visit) const {
    constexpr size_t kPrefetchDistance = 16;
    constexpr size_t kMaxPrefetchedBytes = 256;
    const auto max_slot = static_cast<uint32_t>(word_partitions.size() * kWordSlotCount - 1);
    for (size_t index = 0; index < runs.size() + kPrefetchDistance; ++index) {
      if (index < runs.size()) {
        const std::span<const uint32_t> run_slots = get_slots(runs[index]);
        prefetch_bytes(run_slots.data(), std::min(run_slots.size_bytes(), kMaxPrefetchedBytes));
      }
      if (index >= kPrefetchDistance) {
        const RowRun run = runs[index - kPrefetchDistance];
        for (uint32_t row = run.first_row.get_row(); const uint32_t slot : get_slots(run)) {
          visit(LayoutEntry(run.first_row.get_segment_index(), row++), std::min(slot, max_slot));
        }
      }
    }
  }
  Location locate_row(LayoutEntry row) const;
  // Sets range_summaries and the related members, once all partitions have been built.
  void summarize_partitions();
  std::span<const RangeSummary> get_range_summaries(size_t partition_index) const {
    const size_t end = std::min<size_t>(first_summaries[partition_index + 1], range_summaries.size());
    return std::span(range_summaries)
        .first(end)
        .subspan(std::min<size_t>(first_summaries[partition_index], end));
  }
  // True if the row's slot has its entry, and exactly the passage's fingerprint, cell and coordinates. It
  // also looks up the postings of a few terms, which check_number selects. A missing one marks the partition
  // as damaged.
  bool holds_passage(LayoutEntry row, const CellPassage& passage, VectorFingerprint fingerprint,
                     size_t check_number) const;

  // Calls visit with the visible rows of the partition. Returns false as soon as visit does. Reads nothing
  // from the partition's arrays, which may be damaged.
  bool visit_rows(const Partition& partition, RangeViews views,
                  absl::FunctionRef<bool(LayoutEntry)> visit) const;
  bool has_visible_rows(const Partition& partition, RangeViews views) const {
    return !visit_rows(partition, views, [](LayoutEntry /*row*/) { return false; });
  }
  void verify_part(size_t check_number) const override;
  void visit_damaged_rows(RangeViews views, absl::FunctionRef<bool(LayoutEntry)> visit) const override;
  // True if any part has failed its checksum.
  bool is_damaged() const;
  size_t get_size_bytes() const override;

  std::deque<Partition> partitions;
  std::vector<uint32_t> first_tiles;      // Of each partition.
  std::vector<uint32_t> word_partitions;  // The partition of each kWordTileCount tiles.
  std::vector<SegmentSlots> segment_slots;
  std::optional<MappedArray<uint32_t>> slots;
  TermDirectory term_directory;
  FilterIndex filter_index;
  PartitionStorage storage;
  // verify_part() compares these three with the partitions.
  std::vector<RangeSummary> range_summaries;
  std::vector<uint32_t> first_summaries;  // Of each partition, and one more.
  float max_norm = 0;
  mutable std::atomic<bool> has_damaged_partition = false;
};

inline const CellLayout& get_cell_layout(const LayoutPointer& layout) {
  return static_cast<const CellLayout&>(*layout);
}

}  // namespace driftless
