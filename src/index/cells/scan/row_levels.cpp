#include "index/cells/scan/row_levels.h"

#include "index/cells/layout/cell_layout.h"
#include "index/prefetch.h"

namespace driftless {

RowLevels::RowLevels(const CellLayout& layout, uint32_t layout_index, std::span<const RowRun> runs,
                     std::vector<const Partition*> partitions, const ProjectedQuery& query,
                     const WordWeights& word_weights, const CellKernels& kernels, int32_t min_score)
    : layout_index_(layout_index),
      runs_(runs),
      partitions_(std::move(partitions)),
      run_ends_(runs.size() + 1) {
  for (size_t index = 0; index < runs.size(); ++index) {
    run_ends_[index + 1] = run_ends_[index] + runs[index].row_count;
  }
  slots_ = std::make_unique_for_overwrite<uint32_t[]>(get_row_count());
  levels_.resize(get_row_count() + sizeof(CacheLine));
  std::vector<uint8_t> word_levels(layout.word_partitions.size() + kMaxPartitionWordCount);
  const uint8_t* const weights = word_weights.get_weights(layout_index, 0);
  std::vector<RangeSource> sources;
  if (std::ranges::find(partitions_, nullptr) == partitions_.end()) {
    sources.push_back({layout.range_summaries, weights, layout_index});
  } else {
    for (size_t index = 0; index < partitions_.size(); ++index) {
      if (partitions_[index] != nullptr) {
        sources.push_back({layout.get_range_summaries(index), weights, layout_index});
      }
    }
  }
  const CellWeights cell_weights = kernels.compute_cell_weights(query, layout.max_norm, min_score);
  std::vector<SearchRange> ranges;
  for (const RangeSource& source : sources) {
    kernels.select_ranges(source, query, cell_weights, ranges);
  }
  kernels.compute_word_levels(ranges, layout.first_tiles.data(), query, word_levels.data());
  // DirectScan reads these for each row.
  for (const SearchRange range : ranges) {
    prefetch_bytes(range.summary->partition, 2 * sizeof(CacheLine));
  }
  for (const SearchRange range : ranges) {
    prefetch_address(range.summary->partition->ranges.data());
  }
  read_slots(layout, word_levels.data());
}

void RowLevels::read_slots(const CellLayout& layout, const uint8_t* word_levels) {
  layout.visit_slots(runs_, [slots = slots_.get(), levels = levels_.data(), word_levels](
                                LayoutEntry /*row*/, uint32_t slot) mutable {
    *slots++ = slot;
    *levels++ = word_levels[slot / kWordSlotCount];
  });
}

LayoutEntry RowLevels::get_entry(size_t row_index) const {
  const size_t run_index = std::ranges::upper_bound(run_ends_, row_index) - run_ends_.begin() - 1;
  const LayoutEntry first_row = runs_[run_index].first_row;
  return {first_row.get_segment_index(),
          static_cast<uint32_t>(first_row.get_row() + row_index - run_ends_[run_index])};
}

void RowLevels::count_levels(LevelCounts& counts) const {
  constexpr size_t kMaxSampleRowCount = 2048;
  const size_t stride = get_row_count() / kMaxSampleRowCount + 1;
  for (size_t index = 0; index < get_row_count(); index += stride) {
    counts[levels_[index]] += stride;
  }
}

void RowLevels::select_rows(uint8_t min_level, uint8_t max_level, const CellKernels& kernels,
                            std::vector<uint32_t>& row_indexes) const {
  kernels.select_levels(std::span(levels_).first(get_row_count()), min_level, max_level, row_indexes);
}

}  // namespace driftless
