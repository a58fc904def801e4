// The terms of format 3 that belong to each row of the weight table, and their weights in a query.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "scoring/cell_vector.h"

namespace driftless {

// Known terms have keys from 1 to below this, by falling frequency. The others are hashed to the keys above.
inline constexpr unsigned kKnownTermKeyBits = 18;
inline constexpr TermKey kFirstHashedTermKey = TermKey{1} << kKnownTermKeyBits;
inline constexpr TermKey kTermKeyLimit = TermKey{1} << 31;

// A known term with its weight, or zero for none.
struct KnownTerm {
  static constexpr uint32_t kMaxWeight = UINT32_MAX >> kKnownTermKeyBits;

  static KnownTerm create(TermKey key, uint32_t weight) { return {weight << kKnownTermKeyBits | key}; }
  TermKey get_key() const { return bits % kFirstHashedTermKey; }
  uint32_t get_weight() const { return bits >> kKnownTermKeyBits; }

  uint32_t bits = 0;
};

struct RowTerms {
  KnownTerm stem;  // For the row of a word pair, the pair.
  KnownTerm word;  // Sets the word apart from the others of its stem.
};

struct TermSettings {
  uint32_t max_query_term_count = 0;
  uint32_t query_weight_sum = 0;  // In kTermWeightUnit.
  // On the scale of KnownTerm::get_weight().
  uint32_t unknown_stem_weight = 0;
  uint32_t unknown_word_weight = 0;
};

struct TermModel {
  TermSettings settings;
  std::vector<RowTerms> rows;  // One for each row of the weight table. Hashed rows have no term.
};

}  // namespace driftless
