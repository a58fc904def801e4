// The known terms of format 3, and the weight that each term has in a query.
#pragma once

#include <cstdint>
#include <memory>
#include <type_traits>
#include <vector>

#include "embedding/text/vocabulary.h"
#include "scoring/cell_vector.h"

namespace driftless {

// Known words and pairs alternate by falling frequency, which keeps the differences between a passage's keys
// small. The hashes of unknown words and of their stems follow. No key is zero.
constexpr TermKey get_word_term_key(uint32_t row) {
  return 2 * row + 1;
}
constexpr TermKey get_pair_term_key(uint32_t pair_index) {
  return 2 * pair_index + 2;
}
inline constexpr TermKey kFirstHashedTermKey = get_pair_term_key(kMaxRowCount);
inline constexpr TermKey kTermKeyLimit = TermKey{1} << 31;
inline constexpr uint32_t kMaxPairTermCount = kMaxRowCount - 1;

// Key is uint64_t or a vector of it.
template <typename Key>
[[gnu::always_inline]] constexpr Key compute_ordered_pair_key(Key first_stem_key,
                                                              std::type_identity_t<Key> second_stem_key) {
  return first_stem_key + first_stem_key + first_stem_key + second_stem_key;
}

using TermWeight = uint16_t;

struct TermSettings {
  uint32_t max_query_term_count = 0;
  uint32_t query_weight_sum = 0;  // In kTermWeightUnit.
  // This many stop words, the most frequent ones, are left out of word pairs.
  uint32_t skipped_word_count = 0;
  uint32_t hash_seed = 0;
  TermWeight unknown_word_weight = 0;
  TermWeight unknown_stem_weight = 0;
};

struct TermTables {
  std::vector<TermWeight> word_weights;  // By row of the vocabulary.
  // Maps the key of an ordered pair to an index into pair_weights.
  std::shared_ptr<const Vocabulary> pairs;
  std::vector<TermWeight> pair_weights;
};

// Immutable, and so thread-safe.
class TermModel {
 public:
  TermModel(TermSettings settings, TermTables tables);

  const TermSettings& get_settings() const { return settings_; }
  const TermTables& get_tables() const { return tables_; }
  // Of the settings as they are now, and of the tables as they were constructed.
  uint64_t compute_checksum() const;

 private:
  TermSettings settings_;
  TermTables tables_;
  uint64_t table_checksum_;
};

// keys has at most kMaxPairTermCount elements. Fails with kCorruption if two are equal in their upper 32
// bits.
[[nodiscard]] Result<std::shared_ptr<const Vocabulary>> create_pair_dictionary(std::vector<uint64_t> keys);

}  // namespace driftless
