// Chooses the words that a search reads, and their order. The order changes its cost, and never its result.
#pragma once

#include "index/cells/layout/cell_layout.h"
#include "index/cells/scan/word_weights.h"

namespace driftless {

class ScanOrder {
 public:
  // The arguments must outlive it. is_masked is copied to the scans.
  ScanOrder(const ProjectedQuery& query, const WordWeights& word_weights, const CellKernels& kernels,
            bool is_masked);

  // Requires that no scan has been created. The ranges of a layout are added in their order.
  void add_ranges(const CellLayout& layout, uint32_t layout_index, std::span<const RangeSummary> summaries);
  bool has_ranges() const { return !sources_.empty(); }

  // Returns a batch of about word_count words, which probably have the best rows.
  std::vector<PartitionScan> create_seed_scans(size_t word_count, int32_t min_score, WorkCost& cost);
  // Orders the partitions with words that can reach min_score. It invalidates the seed scans.
  void rank_partitions(int32_t min_score, WorkCost& cost);
  // Replaces scans by the next of those, which have about word_count words. It is empty after the last.
  void take_batch(size_t word_count, int32_t min_score, std::vector<PartitionScan>& scans);
  // Removes the words from such a batch that no longer reach min_score.
  void retain_words(std::span<PartitionScan> scans, int32_t min_score) const;
  // Returns the words of all ranked partitions that still reach min_score, ordered by layout and partition.
  std::span<const RangeWords> list_words(int32_t min_score);

  // Completes scans that one of the methods above has created, and starts to load their posting lists. Those
  // methods have started to load what this reads.
  void find_posting_lists(std::span<PartitionScan> scans) const;

 private:
  // Sets ranges_ to those whose cells and terms can reach min_score.
  void select_ranges(int32_t min_score, WorkCost& cost);
  // Keeps about word_count words of words_, with the best estimates.
  void retain_best_words(size_t word_count);
  // Returns the elements of words_ from that index on that lie in its partition.
  std::span<RangeWords> get_partition_ranges(size_t first_index);
  // Adds none if the ranges have no word.
  void add_scan(std::span<RangeWords> ranges, std::vector<PartitionScan>& scans) const;
  void prefetch_list_locations(std::span<const PartitionScan> scans) const;
  bool may_have_term(const PartitionScan& scan, size_t term) const {
    return (word_weights_.get_term_words(term, scan.layout_index, scan.partition_index) & scan.word_mask) !=
           0;
  }

  const ProjectedQuery& query_;
  const WordWeights& word_weights_;
  const CellKernels& kernels_;
  const bool is_masked_;
  absl::InlinedVector<RangeSource, 8> sources_;
  float max_norm_ = 0;  // Of their rows.
  std::vector<SearchRange> ranges_;
  std::vector<RangeWords> words_;
  int32_t ranking_min_score_ = 0;        // With which words_ were selected.
  std::vector<RankedIndex> partitions_;  // The index of each one's first element of words_.
  size_t next_partition_ = 0;
};

}  // namespace driftless
