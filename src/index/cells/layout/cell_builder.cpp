#include "index/cells/layout/cell_builder.h"

#include <numeric>

namespace driftless {
namespace {

// Bounds the time and memory of one step where passages are long.
constexpr size_t kMaxPartitionVectorBytes = size_t{16} << 20;
// An arranged row takes 32 bytes until its partition is built, so a batch has a share of the layout's rows,
// within these numbers of partitions.
constexpr size_t kMinBatchCount = 4;
constexpr size_t kMinBatchPartitionCount = 16;
constexpr size_t kMaxBatchPartitionCount = 64;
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
    allocate_slots();
    if (layout_->row_count > max_tile_count_ * kTileRowCount) {
      cell_order_ = order_cells(axes_);
    } else {
      cell_order_.resize(axes_.cell_count);
      std::iota(cell_order_.begin(), cell_order_.end(), 0);
    }
    batch_cells_ = std::span(cell_order_).first(0);
    return start_next_batch();
  }
  if (phase_ == Phase::kArrange) {
    phase_ = Phase::kBuild;
    if (const size_t partition_count = plan_partitions(); partition_count > 0) {
      return partition_count;
    }
  }
  if (phase_ == Phase::kBuild) {
    release_built_cells();
    if (!is_last_batch()) {
      return start_next_batch();
    }
    layout_->summarize_partitions();
    phase_ = Phase::kIndexTerms;
    if (const size_t step_count = term_directory_builder_.emplace(*layout_).get_step_count();
        step_count > 0) {
      return step_count;
    }
  }
  if (phase_ == Phase::kIndexTerms) {
    term_directory_builder_->store_directory();
    phase_ = Phase::kIndexAttributes;
    filter_index_builder_.emplace(*layout_, sources_.get_segments());
  }
  return filter_index_builder_ ? filter_index_builder_->start_next_phase() : 0;
}

size_t CellBuilder::start_next_batch() {
  constexpr size_t kMinStepRowCount = 4096;
  phase_ = Phase::kArrange;
  const std::span<const uint32_t> cells(batch_cells_.data() + batch_cells_.size(),
                                        cell_order_.data() + cell_order_.size());
  const size_t partition_row_count = max_tile_count_ * kTileRowCount;
  const size_t batch_row_count =
      std::clamp(layout_->row_count / kMinBatchCount, kMinBatchPartitionCount * partition_row_count,
                 kMaxBatchPartitionCount * partition_row_count);
  size_t cell_count = 0;
  size_t row_count = 0;
  while (cell_count < cells.size() && row_count < batch_row_count) {
    row_count += cell_rows_[cells[cell_count++]].size();
  }
  batch_cells_ = cells.first(cell_count);
  return arrangement_step_count_ = std::clamp<size_t>(row_count / kMinStepRowCount, 1, cell_count);
}

size_t CellBuilder::arrange_cells(size_t step) {
  size_t slot_count = 0;
  for (size_t index = step; index < batch_cells_.size(); index += arrangement_step_count_) {
    const uint32_t cell = batch_cells_[index];
    cells_[cell] = sources_.arrange_cell(std::exchange(cell_rows_[cell], {}));
    slot_count += cells_[cell].slots.size();
  }
  return slot_count;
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
    term_directory_builder_->run_step(step);
    return 0;
  }
  if (phase_ == Phase::kIndexAttributes) {
    filter_index_builder_->run_phase_step(step);
    return 0;
  }
  return kArrangementShare * static_cast<double>(arrange_cells(step));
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
size_t CellBuilder::plan_partitions() {
  for (const uint32_t cell : batch_cells_) {
    const std::span<const SourceSlot> slots = cells_[cell].slots;
    for (size_t first = 0; first < slots.size(); first += kTileRowCount, ++last_tile_count_) {
      if (partition_pieces_.empty() || last_tile_count_ == max_tile_count_ ||
          last_vector_bytes_ > kMaxPartitionVectorBytes) {
        partition_pieces_.emplace_back();
        last_tile_count_ = last_vector_bytes_ = 0;
      }
      if (last_tile_count_ == 0 || first == 0) {
        partition_pieces_.back().push_back({cell, &cells_[cell], slots.subspan(first, 0)});
      }
      const std::span<const SourceSlot> tile =
          slots.subspan(first, std::min(kTileRowCount, slots.size() - first));
      std::span<const SourceSlot>& piece_slots = partition_pieces_.back().back().slots;
      piece_slots = {piece_slots.begin(), tile.end()};
      for (const SourceSlot& slot : tile) {
        last_vector_bytes_ += slot.fingerprint.get_size_bytes();
      }
    }
  }
  const size_t complete_count = partition_pieces_.size() - (is_last_batch() ? 0 : 1);
  for (const std::vector<CellPiece>& pieces : std::span(partition_pieces_).first(complete_count)) {
    add_partition(pieces);
  }
  return complete_count;
}

void CellBuilder::add_partition(std::span<const CellPiece> pieces) {
  Partition& partition = layout_->partitions.emplace_back();
  partition.axis_count = axes_.axis_count;
  partition.is_layout_damaged = &layout_->has_damaged_partition;
  partition.first_tile = layout_->first_tiles.emplace_back(layout_->word_partitions.size() * kWordTileCount);
  for (const CellPiece& piece : pieces) {
    partition.tile_count += count_tiles(piece.slots.size());
  }
  layout_->word_partitions.insert(layout_->word_partitions.end(), partition.count_words(),
                                  layout_->partitions.size() - 1);
}

void CellBuilder::release_built_cells() {
  const size_t built_count = layout_->partitions.size() - first_partition_;
  partition_pieces_.erase(partition_pieces_.begin(),
                          partition_pieces_.begin() + static_cast<ptrdiff_t>(built_count));
  first_partition_ += built_count;
  for (; released_cell_count_ < cell_order_.size(); ++released_cell_count_) {
    const uint32_t cell = cell_order_[released_cell_count_];
    if (!partition_pieces_.empty() && partition_pieces_.front().front().cell == cell) {
      return;
    }
    cells_[cell] = {};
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
  build_partition(partition_pieces_[index], sources_, *workspace, *layout_,
                  layout_->partitions[first_partition_ + index]);
  workspaces_->return_workspace(std::move(workspace));
  size_t slot_count = 0;
  for (const CellPiece& piece : partition_pieces_[index]) {
    slot_count += piece.slots.size();
  }
  return slot_count;
}

}  // namespace driftless
