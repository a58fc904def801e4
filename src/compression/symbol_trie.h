// Finds the longest symbol at an atom of a text. Private to this module.
#pragma once

#include <emmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "compression/text_atoms.h"

namespace driftless {

// A hash table with a node for each sequence of atoms that starts a symbol. It compares only hashes, so the
// caller verifies a match. The const methods are thread-safe.
class SymbolTrie {
 public:
  static constexpr uint32_t kNoSymbol = (1U << 24) - 1;

  struct Match {
    uint32_t symbol = kNoSymbol;
    size_t end = 0;  // Of its atoms. Without a symbol, it ends after one.
  };

  // The same in four bytes. It is unknown if atom_count is zero.
  struct ShortMatch {
    uint32_t symbol : 24;
    uint32_t atom_count : 8;
  };

  explicit SymbolTrie(size_t max_node_count);

  // Whether a symbol of atom_count atoms can be inserted.
  bool has_capacity(size_t atom_count) const { return node_count_ + atom_count <= max_node_count_; }
  // Does nothing and returns false if the atoms from begin to before end already have a symbol.
  bool insert_symbol(const TextAtoms& atoms, size_t begin, size_t end, uint32_t symbol);

  void prefetch_nodes(const TextAtoms& atoms) const;

  // Calls visit(symbol, end) for each symbol among the atoms from begin to before end that starts with the
  // first, by ascending length.
  template <typename Visitor>
  void visit_matches(const TextAtoms& atoms, size_t begin, size_t end, Visitor visit) const {
    uint64_t hash = 0;
    for (size_t index = begin; index < end;) {
      hash = atoms.extend_hash(hash, index++);
      const uint32_t node = find_node(hash);
      visit(node & kNoSymbol, index);
      if ((node & kChildFlag) == 0) {
        break;
      }
    }
  }

  Match find_longest_match(const TextAtoms& atoms, size_t begin, size_t end) const {
    Match match{kNoSymbol, begin + 1};
    visit_matches(atoms, begin, end, [&](uint32_t symbol, size_t symbol_end) {
      match.end = symbol != kNoSymbol ? symbol_end : match.end;
      match.symbol = symbol != kNoSymbol ? symbol : match.symbol;
    });
    return match;
  }

  // Finds the longest match at most of the atoms where a greedy parse needs it, several times faster than
  // find_longest_match. matches has an element for each atom, and gets an unknown match at the others.
  void find_likely_matches(const TextAtoms& atoms, std::span<ShortMatch> matches) const;

 private:
  // A node is a symbol or kNoSymbol, with this bit if it has children.
  static constexpr uint32_t kChildFlag = 1U << 31;
  static constexpr uint32_t kBucketSize = 8;

  // One cache line. It fills from the front, and overflows into the next.
  struct Bucket {
    std::array<uint32_t, kBucketSize> tags;  // Zero in an empty slot.
    std::array<uint32_t, kBucketSize> nodes;

    // Returns the first slot that has tag or is empty, or else kBucketSize.
    uint32_t find_slot(uint32_t tag) const {
      const auto compare_tags = [&](size_t first) {
        const __m128i values = _mm_load_si128(reinterpret_cast<const __m128i*>(&tags[first]));
        return _mm_cmpeq_epi32(values, _mm_set1_epi32(static_cast<int>(tag))) |
               _mm_cmpeq_epi32(values, _mm_setzero_si128());
      };
      const uint32_t bits = _mm_movemask_epi8(_mm_packs_epi32(compare_tags(0), compare_tags(4)));
      return std::countr_zero(bits | 1U << 2 * kBucketSize) / 2;
    }
  };

  static uint32_t get_tag(uint64_t hash) { return static_cast<uint32_t>(hash >> 12) | 1; }
  // The slot has the node of hash, or is the empty one for it.
  std::pair<Bucket*, uint32_t> find_slot(uint64_t hash) const {
    for (size_t index = hash >> shift_;; index = (index + 1) & (bucket_count_ - 1)) {
      if (const uint32_t slot = buckets_[index].find_slot(get_tag(hash)); slot < kBucketSize) [[likely]] {
        return {&buckets_[index], slot};
      }
    }
  }
  // An empty slot has kNoSymbol.
  uint32_t find_node(uint64_t hash) const {
    const auto [bucket, slot] = find_slot(hash);
    return bucket->nodes[slot];
  }

  const size_t max_node_count_;
  const size_t bucket_count_;
  const int shift_;
  const std::shared_ptr<void> mapping_;
  Bucket* const buckets_;
  size_t node_count_ = 0;
};

}  // namespace driftless
