#include "index/cells/scan/word_weights.h"

#include "index/cells/layout/cell_layout.h"

namespace driftless {

WordWeights::WordWeights(std::span<const SearchLayout> layouts, const CellQuery& query,
                         const CellKernels& kernels)
    : first_partitions_(1), references_(layouts.size() * kMaxQueryTermCount) {
  // The kernels read the weights of this many partitions at a time.
  constexpr size_t kLinePartitionCount = sizeof(CacheLine) / kMaxPartitionWordCount;
  for (const SearchLayout& layout : layouts) {
    first_partitions_.push_back(first_partitions_.back() +
                                get_cell_layout(layout.view->layout).partitions.size());
  }
  partition_count_ = (first_partitions_.back() / kLinePartitionCount + 2) * kLinePartitionCount;
  term_words_.resize(query.terms.size() * partition_count_);
  weights_.resize(partition_count_ * kMaxPartitionWordCount);
  decode_terms(layouts, query);
  for (size_t term = 0; term < query.terms.size(); ++term) {
    kernels.add_term_weight(reinterpret_cast<const uint8_t*>(&term_words_[term * partition_count_]),
                            query.terms[term].weight, weights_);
  }
}

// Each loop starts the cache misses of the next one.
void WordWeights::decode_terms(std::span<const SearchLayout> layouts, const CellQuery& query) {
  struct DirectoryLookup {
    const TermDirectory* directory;
    TermKey key;
    WordMask* partition_words;
    const ListReference** references;
    const uint8_t* entry = nullptr;
  };
  struct PartitionLookup {
    const PostingTable* table;
    TermKey key;
    WordMask* words;
  };
  absl::InlinedVector<DirectoryLookup, 2 * kMaxQueryTermCount> directory_lookups;
  absl::InlinedVector<PartitionLookup, 8 * kMaxQueryTermCount> partition_lookups;
  for (size_t index = 0; index < layouts.size(); ++index) {
    const CellLayout& layout = get_cell_layout(layouts[index].view->layout);
    const auto get_words = [&](size_t term) {
      return &term_words_[term * partition_count_ + first_partitions_[index]];
    };
    if (layout.term_directory.is_usable()) {
      for (size_t term = 0; term < query.terms.size(); ++term) {
        layout.term_directory.prefetch_term(query.terms[term].key);
        directory_lookups.push_back({&layout.term_directory, query.terms[term].key, get_words(term),
                                     &references_[index * kMaxQueryTermCount + term]});
      }
      continue;
    }
    for (size_t partition_index = 0; const Partition& partition : layout.partitions) {
      // A search reads nothing else of a damaged partition either.
      for (size_t term = 0;
           term < query.terms.size() && !partition.is_damaged.load(std::memory_order_relaxed); ++term) {
        partition.postings.prefetch_entry(query.terms[term].key);
        partition_lookups.push_back(
            {&partition.postings, query.terms[term].key, get_words(term) + partition_index});
      }
      ++partition_index;
    }
  }
  for (DirectoryLookup& lookup : directory_lookups) {
    lookup.entry = lookup.directory->find_entry(lookup.key);
  }
  for (const PartitionLookup& lookup : partition_lookups) {
    *lookup.words = lookup.table->find_list(lookup.key).bytes != nullptr ? UINT16_MAX : 0;
  }
  for (const DirectoryLookup& lookup : directory_lookups) {
    if (lookup.entry != nullptr) {
      *lookup.references = lookup.directory->decode_entry(lookup.entry, lookup.partition_words);
    }
  }
}

}  // namespace driftless
