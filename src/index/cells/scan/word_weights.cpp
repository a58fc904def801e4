#include "index/cells/scan/word_weights.h"

#include "index/cells/layout/cell_layout.h"

namespace driftless {

WordWeights::WordWeights(std::span<const SearchLayout> layouts, const CellQuery& query,
                         const CellKernels& kernels)
    : first_partitions_(1) {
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
  struct Lookup {
    const TermDirectory* directory;
    TermKey key;
    WordMask* partition_words;
    const uint8_t* entry = nullptr;
  };
  std::vector<Lookup> lookups;
  lookups.reserve(layouts.size() * query.terms.size());
  for (size_t index = 0; index < layouts.size(); ++index) {
    const TermDirectory& directory = get_cell_layout(layouts[index].view->layout).term_directory;
    const bool is_usable = directory.is_usable();
    for (size_t term = 0; term < query.terms.size(); ++term) {
      WordMask* const words = &term_words_[term * partition_count_ + first_partitions_[index]];
      if (is_usable) {
        directory.prefetch_term(query.terms[term].key);
        lookups.push_back({&directory, query.terms[term].key, words});
      } else {
        std::fill_n(words, first_partitions_[index + 1] - first_partitions_[index], UINT16_MAX);
      }
    }
  }
  for (Lookup& lookup : lookups) {
    lookup.entry = lookup.directory->find_entry(lookup.key);
  }
  for (const Lookup& lookup : lookups) {
    if (lookup.entry != nullptr) {
      lookup.directory->decode_entry(lookup.entry, lookup.partition_words);
    }
  }
}

}  // namespace driftless
