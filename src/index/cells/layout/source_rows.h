// The rows that a new layout takes, whose vectors are either encoded in their segments or held by an older
// layout.
#pragma once

#include "index/cells/layout/cell_layout.h"
#include "index/cells/layout/tile_geometry.h"
#include "index/cells/postings/term_inverter.h"

namespace driftless {

struct SourceRow {
  static constexpr uint16_t kNoPartition = UINT16_MAX;

  LayoutEntry entry;  // In the new layout.
  uint16_t partition = kNoPartition;
  Slot slot = 0;
};

// A slot of the new layout.
struct SourceSlot {
  SourceRow row;                         // Any row with the slot's vector.
  uint32_t duplicate_list = UINT32_MAX;  // In SourceCell::duplicate_lists, if several rows have the vector.
  VectorFingerprint fingerprint{};
};

// The rows of one cell, in the order of their slots.
struct SourceCell {
  std::vector<SourceSlot> slots;
  std::vector<TileBound> tile_bounds;
  std::vector<std::vector<LayoutEntry>> duplicate_lists;
};

// The memory that one thread reuses from partition to partition.
struct PostingWorkspace {
  TermInverter inverter;
  PostingTableWriter writer;
};

// The const methods are thread-safe.
class SourceRows {
 public:
  // segments has a view for each range of the new layout, and old_layouts are those that it replaces. Without
  // any, it takes the segments' encoded vectors. layout and axes must outlive it.
  SourceRows(const Layout& layout, std::vector<SegmentView> segments, std::vector<LayoutPointer> old_layouts,
             const CellAxes& axes);

  const std::vector<SegmentView>& get_segments() const { return segments_; }

  // A source is a partition or a segment range.
  size_t get_source_count() const { return old_layouts_.empty() ? segments_.size() : partitions_.size(); }
  // Appends the source's visible rows to the element of their cell. Returns false if it has some and is
  // damaged.
  [[nodiscard]] bool collect_rows(size_t source, std::span<std::vector<SourceRow>> cell_rows) const;

  // Merges the rows with equal vectors, and orders the rest into tiles.
  SourceCell arrange_cell(std::span<const SourceRow> rows) const;

  struct SlotAssignment {
    SourceRow row;
    Slot slot;  // In the new partition.
  };
  // Adds the rows' terms to the workspace's writer, and returns their coordinates. The slots must ascend,
  // and fill each tile from its start.
  std::vector<CellCoordinates> read_vectors(std::span<const SlotAssignment> rows,
                                            PostingWorkspace& workspace) const;

 private:
  struct SourcePartition {
    const Partition* partition;
    size_t layout_index;
  };

  const std::string_view& get_vector(SourceRow row) const;
  // Starts to load the vectors of later rows.
  template <typename GetRow>
  void prefetch_vectors(size_t index, size_t count, const GetRow& get_row) const;
  std::pair<CellCoordinates, VectorFingerprint> read_summary(SourceRow row) const;

  const Layout& layout_;
  const std::vector<SegmentView> segments_;
  const std::vector<LayoutPointer> old_layouts_;
  const CellAxes& axes_;
  std::vector<std::vector<const SegmentView*>> old_segments_;  // The RangeViews of each old layout.
  std::vector<SourcePartition> partitions_;
};

}  // namespace driftless
