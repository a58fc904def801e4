// Bounds the term scores of some rows of one RowLevels, before a DirectScan reads their coordinates.
//
// Each posting list and each row's coordinates lie in a page of their own, and TLB misses are most of the
// cost. So the rows of a partition with many of them get the terms of their tiles, which rule out about three
// in four. The others keep the terms of their words.
#pragma once

#include "index/cells/scan/row_levels.h"
#include "index/work_cost.h"

namespace driftless {

class RowWeigher {
 public:
  // The arguments must outlive it.
  RowWeigher(const ProjectedQuery& query, const WordWeights& word_weights, const CellKernels& kernels)
      : query_(query), word_weights_(word_weights), kernels_(kernels) {}

  // Replaces the rows by those of source from min_level to max_level. Returns their count.
  size_t assign_rows(const CellLayout& layout, const RowLevels& source, uint8_t min_level, uint8_t max_level,
                     WorkCost& cost);
  bool has_rows() const { return next_row_ < weighed_rows_.size() || next_partition_ < partitions_.size(); }
  // Returns up to max_count further rows, among them all that can reach min_score. The next call invalidates
  // them.
  std::span<const WeighedRow> take_rows(size_t max_count, int32_t min_score, WorkCost& cost);

 private:
  struct PartitionRows {
    PartitionRows() {}  // NOLINT(modernize-use-equals-default): a vector would then zero each new element.

    std::span<const ListedRow> rows;
    PartitionScan scan;
  };

  // Sets partitions_ and listed_rows_. row_counts has the count of row_indexes_ in each partition.
  void group_rows(const CellLayout& layout, const RowLevels& source, std::span<const uint32_t> row_counts);
  // Starts to load the posting lists of the partitions from next_partition_ on.
  void prefetch_posting_lists();

  const ProjectedQuery& query_;
  const WordWeights& word_weights_;
  const CellKernels& kernels_;

  std::vector<uint32_t> row_indexes_;
  std::vector<ListedRow> listed_rows_;     // Ordered by partition.
  std::vector<PartitionRows> partitions_;  // Those with many rows.
  // The partitions before these have been weighed, have their posting lists, and have had the locations of
  // those prefetched.
  size_t next_partition_ = 0;
  size_t listed_partition_count_ = 0;
  size_t prefetched_partition_count_ = 0;
  std::vector<WeighedRow> weighed_rows_;  // The first next_row_ have been taken.
  size_t next_row_ = 0;
};

}  // namespace driftless
