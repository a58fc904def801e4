// Orders the rows of some runs by the bounds of their words, without reading anything else about them.
#pragma once

#include "index/cells/scan/word_weights.h"

namespace driftless {

struct CellLayout;

// How many rows have each level. It may be an estimate.
using LevelCounts = std::array<uint32_t, kMaxScoreLevel + 1>;

// The rows of one layout. Each has an index, in the order of the runs, and the level of its word.
class RowLevels {
 public:
  // runs must outlive it. An element of partitions is null if its rows are to be ignored. A row that
  // cannot reach min_score may get too low a level.
  RowLevels(const CellLayout& layout, uint32_t layout_index, std::span<const RowRun> runs,
            std::vector<const Partition*> partitions, const ProjectedQuery& query,
            const WordWeights& word_weights, const CellKernels& kernels, int32_t min_score);

  uint32_t get_layout_index() const { return layout_index_; }
  const Partition* find_partition(size_t partition_index) const { return partitions_[partition_index]; }
  size_t get_row_count() const { return run_ends_.back(); }
  // The result counts the slots of all partitions. Even a damaged one lies in CellLayout::word_partitions.
  uint32_t get_slot(size_t row_index) const { return slots_[row_index]; }
  uint8_t get_level(size_t row_index) const { return levels_[row_index]; }
  LayoutEntry get_entry(size_t row_index) const;

  void count_levels(LevelCounts& counts) const;
  // Appends the indexes of the rows with a level from min_level to max_level.
  void select_rows(uint8_t min_level, uint8_t max_level, const CellKernels& kernels,
                   std::vector<uint32_t>& row_indexes) const;

 private:
  void read_slots(const CellLayout& layout, const uint8_t* word_levels);

  uint32_t layout_index_;
  std::span<const RowRun> runs_;
  std::vector<const Partition*> partitions_;
  std::vector<uint32_t> run_ends_;  // A zero, and then the index after each run's last row.
  std::unique_ptr<uint32_t[]> slots_;
  std::vector<uint8_t> levels_;  // Padded to whole cache lines.
};

}  // namespace driftless
