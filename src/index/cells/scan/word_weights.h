// Which of a query's terms each word of 64 tiles may have, in all layouts of a search.
#pragma once

#include "index/cells/kernels/cell_kernels.h"
#include "index/cells/layout/term_directory.h"
#include "index/prefetch.h"
#include "index/scan/search.h"

namespace driftless {

// In a layout without a usable TermDirectory, every word may have every term of its partition.
class WordWeights {
 public:
  WordWeights(std::span<const SearchLayout> layouts, const CellQuery& query, const CellKernels& kernels);

  // Returns the sum of those terms' weights for each word of the partition. 64 bytes may be read.
  const uint8_t* get_weights(size_t layout_index, size_t partition_index) const {
    return &weights_[(first_partitions_[layout_index] + partition_index) * kMaxPartitionWordCount];
  }
  WordMask get_term_words(size_t term, size_t layout_index, size_t partition_index) const {
    return term_words_[term * partition_count_ + first_partitions_[layout_index] + partition_index];
  }
  // Starts to load what find_list() reads.
  [[gnu::always_inline]] void prefetch_list_location(size_t term, TermKey key, size_t layout_index,
                                                     size_t partition_index,
                                                     const Partition& partition) const {
    if (const ListReference* references = references_[layout_index * kMaxQueryTermCount + term]) {
      prefetch_address(&references[partition_index]);
    } else {
      partition.postings.prefetch_entry(key);
    }
  }
  [[gnu::always_inline]] PostingList find_list(size_t term, TermKey key, size_t layout_index,
                                               size_t partition_index, const Partition& partition) const {
    const ListReference* references = references_[layout_index * kMaxQueryTermCount + term];
    return references != nullptr ? partition.postings.get_list(references[partition_index])
                                 : partition.postings.find_list(key);
  }

 private:
  void decode_terms(std::span<const SearchLayout> layouts, const CellQuery& query);

  std::vector<uint32_t> first_partitions_;  // By layout, and one more. Partitions are numbered through them.
  size_t partition_count_ = 0;              // Rounded up, for the kernel.
  std::vector<WordMask> term_words_;        // By term and partition.
  std::vector<uint8_t> weights_;            // By partition and word.
  std::vector<const ListReference*> references_;  // By layout and term. Null unless the entry is dense.
};

}  // namespace driftless
