#include "index/cells/layout/cell_builder.h"

#include <numeric>

namespace driftless {
namespace {

// Bounds the time and memory of one step where passages are long.
constexpr size_t kMaxPartitionVectorBytes = size_t{16} << 20;
// Of the time to build a layout.
constexpr double kArrangementShare = 0.25;

std::shared_ptr<CellLayout> create_layout(std::vector<SegmentRange> ranges) {
  DRIFTLESS_CHECK(ranges.size() <= LayoutEntry::kMaxSegmentCount);
  auto layout = std::make_shared<CellLayout>();
  layout->ranges = std::move(ranges);
  return layout;
}

}  // namespace

CellBuilder::CellBuilder(std::vector<SegmentRange> ranges, std::vector<SegmentView> segments,
                         std::vector<LayoutPointer> old_layouts, SpaceScorerPointer scorer,
                         const CellLayoutOptions& options)
    : scorer_(std::move(scorer)),
      axes_(*scorer_->find_cell_axes()),
      max_tile_count_(std::min(kMaxPartitionTileCount, options.partition_tile_count)),
      layout_(create_layout(std::move(ranges))),
      sources_(*layout_, std::move(segments), std::move(old_layouts), axes_),
      cell_rows_(axes_.cell_count),
      cells_(axes_.cell_count) {}

size_t CellBuilder::start_next_phase() {
  if (phase_ == Phase::kNone) {
    phase_ = Phase::kCollect;
    return sources_.get_source_count();
  }
  if (phase_ == Phase::kCollect && !has_failed_ && layout_->row_count > 0) {
    phase_ = Phase::kArrange;
    return count_arrangement_steps();
  }
  if (phase_ == Phase::kArrange) {
    phase_ = Phase::kBuild;
    plan_partitions();
    allocate_slots();
    return partition_pieces_.size();
  }
  if (phase_ == Phase::kBuild) {
    phase_ = Phase::kIndexTerms;
    partition_pieces_.clear();
    cells_.clear();
    return 1;
  }
  if (phase_ == Phase::kIndexTerms) {
    phase_ = Phase::kIndexAttributes;
    filter_index_builder_.emplace(*layout_, sources_.get_segments());
  }
  return filter_index_builder_ ? filter_index_builder_->start_next_phase() : 0;
}

size_t CellBuilder::count_arrangement_steps() const {
  constexpr size_t kMinStepRowCount = 4096;
  return std::clamp<size_t>(layout_->row_count / kMinStepRowCount, 1, axes_.cell_count);
}

double CellBuilder::run_phase_step(size_t step) {
  if (phase_ == Phase::kCollect) {
    collect_rows(step);
    return 0;
  }
  if (phase_ == Phase::kBuild) {
    return (1 - kArrangementShare) * static_cast<double>(build_partition_at(step));
  }
  if (phase_ == Phase::kIndexTerms) {
    layout_->term_directory.build(*layout_);
    return 0;
  }
  if (phase_ == Phase::kIndexAttributes) {
    filter_index_builder_->run_phase_step(step);
    return 0;
  }
  size_t slot_count = 0;
  for (size_t cell = step; cell < axes_.cell_count; cell += count_arrangement_steps()) {
    cells_[cell] = sources_.arrange_cell(std::exchange(cell_rows_[cell], {}));
    slot_count += cells_[cell].slots.size();
  }
  return kArrangementShare * static_cast<double>(slot_count);
}

void CellBuilder::collect_rows(size_t source) {
  std::vector<std::vector<SourceRow>> rows(axes_.cell_count);
  if (!sources_.collect_rows(source, rows)) {
    has_failed_ = true;
  }
  const MutexLock lock(mutex_);
  for (size_t cell = 0; cell < rows.size(); ++cell) {
    cell_rows_[cell].insert(cell_rows_[cell].end(), rows[cell].begin(), rows[cell].end());
    layout_->row_count += rows[cell].size();
  }
}

// Partitions take the tiles of all cells in order, so only the last one is not full.
void CellBuilder::plan_partitions() {
  size_t tile_count = max_tile_count_;
  size_t vector_bytes = 0;
  std::vector<uint32_t> cells(axes_.cell_count);
  std::iota(cells.begin(), cells.end(), 0);
  for (const uint32_t cell :
       layout_->row_count > max_tile_count_ * kTileRowCount ? order_cells(axes_) : cells) {
    const std::span<const SourceSlot> slots = cells_[cell].slots;
    for (size_t first = 0; first < slots.size(); first += kTileRowCount, ++tile_count) {
      if (tile_count == max_tile_count_ || vector_bytes > kMaxPartitionVectorBytes) {
        partition_pieces_.emplace_back();
        tile_count = vector_bytes = 0;
      }
      if (tile_count == 0 || first == 0) {
        partition_pieces_.back().push_back({cell, &cells_[cell], slots.subspan(first, 0)});
      }
      const std::span<const SourceSlot> tile =
          slots.subspan(first, std::min(kTileRowCount, slots.size() - first));
      std::span<const SourceSlot>& piece_slots = partition_pieces_.back().back().slots;
      piece_slots = {piece_slots.begin(), tile.end()};
      for (const SourceSlot& slot : tile) {
        vector_bytes += slot.fingerprint.get_size_bytes();
      }
    }
  }
  for (const std::vector<CellPiece>& pieces : partition_pieces_) {
    Partition& partition = layout_->partitions.emplace_back();
    partition.axis_count = axes_.axis_count;
    partition.first_tile =
        layout_->first_tiles.emplace_back(layout_->word_partitions.size() * kWordTileCount);
    for (const CellPiece& piece : pieces) {
      partition.tile_count += count_tiles(piece.slots.size());
    }
    layout_->word_partitions.insert(layout_->word_partitions.end(),
                                    (partition.tile_count + kWordTileCount - 1) / kWordTileCount,
                                    layout_->partitions.size() - 1);
  }
}

void CellBuilder::allocate_slots() {
  size_t row_count = 0;
  for (const SegmentRange& range : layout_->ranges) {
    layout_->segment_slots.push_back({range.first_row, range.end_row, row_count});
    row_count += range.get_row_count();
  }
  layout_->slots.emplace(row_count, choose_page_size(*layout_));
}

size_t CellBuilder::build_partition_at(size_t index) {
  std::unique_ptr<PostingWorkspace> workspace = workspaces_->take_workspace();
  build_partition(partition_pieces_[index], sources_, *workspace, *layout_, layout_->partitions[index]);
  workspaces_->return_workspace(std::move(workspace));
  size_t slot_count = 0;
  for (const CellPiece& piece : partition_pieces_[index]) {
    slot_count += piece.slots.size();
  }
  return slot_count;
}

}  // namespace driftless
