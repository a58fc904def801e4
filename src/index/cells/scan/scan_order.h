// Chooses the words that a search reads, and their order. The order changes its cost, and never its result.
#pragma once

#include "index/cells/scan/ranked_index.h"
#include "index/cells/scan/word_weights.h"

namespace driftless {

class ScanOrder {
 public:
  // The arguments must outlive it. is_masked is copied to the scans.
  ScanOrder(const ProjectedQuery& query, const WordWeights& word_weights, const CellKernels& kernels,
            bool is_masked);

  // Requires that no scan has been created. The partitions of a layout are added in their order.
  void add_partition(const Partition& partition, uint32_t layout_index, uint16_t partition_index,
                     int32_t min_score);
  size_t get_range_count() const { return ranges_.size(); }

  // Returns a batch of about word_count words, which probably have the best rows.
  std::vector<PartitionScan> create_seed_scans(size_t word_count, int32_t min_score, WorkCost& cost);
  // Orders the partitions with words that can reach min_score. It invalidates the seed scans.
  void rank_partitions(int32_t min_score, WorkCost& cost);
  // Replaces scans by the next of those, which have about word_count words. It is empty after the last.
  void take_batch(size_t word_count, int32_t min_score, std::vector<PartitionScan>& scans);

  // Completes scans that one of the methods above has created, and starts to load their posting lists. Those
  // methods have started to load what this reads.
  void find_posting_lists(std::span<PartitionScan> scans) const;

 private:
  // Returns the words from that index on that lie in its partition.
  std::span<const WordBound> get_partition_words(size_t first_index) const;
  // Adds none if no word can reach min_score. Returns how many can.
  size_t add_scan(std::span<const WordBound> words, int32_t min_score,
                  std::vector<PartitionScan>& scans) const;
  bool may_have_term(const PartitionScan& scan, size_t term) const {
    return (word_weights_.get_term_words(term, scan.layout_index, scan.partition_index) & scan.word_mask) !=
           0;
  }

  const ProjectedQuery& query_;
  const WordWeights& word_weights_;
  const CellKernels& kernels_;
  const bool is_masked_;
  std::vector<RangeBound> ranges_;
  std::vector<RangeBound> seed_ranges_;
  std::vector<WordBound> words_;
  std::vector<RankedIndex> partitions_;  // The index of each one's first word.
  size_t next_partition_ = 0;
};

}  // namespace driftless
