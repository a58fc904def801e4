// Finds the longest symbol at an atom of a text. Private to this module.
#pragma once

#include <cstdint>
#include <vector>

#include "compression/text_atoms.h"

namespace driftless {

// A hash table with a node for each sequence of atoms that starts a symbol. It compares only hashes, so the
// caller verifies a match. The const methods are thread-safe.
class SymbolTrie {
 public:
  static constexpr uint32_t kNoSymbol = (1U << 20) - 1;

  struct Match {
    uint32_t symbol = kNoSymbol;
    size_t end = 0;  // Of its atoms. Without a symbol, it ends after one.
  };

  explicit SymbolTrie(size_t max_node_count);

  // Whether a symbol of atom_count atoms can be inserted.
  bool has_capacity(size_t atom_count) const { return node_count_ + atom_count <= max_node_count_; }
  // Does nothing and returns false if the atoms from begin to before end already have a symbol.
  bool insert_symbol(const TextAtoms& atoms, size_t begin, size_t end, uint32_t symbol);

  void prefetch_nodes(const TextAtoms& atoms) const;

  // Calls visit(symbol, end) for each symbol that starts at the atom begin, by ascending length.
  template <typename Visitor>
  void visit_matches(const TextAtoms& atoms, size_t begin, Visitor visit) const {
    uint64_t hash = 0;
    for (size_t index = begin; index < atoms.get_count();) {
      hash = atoms.extend_hash(hash, index++);
      const Node node = nodes_[find_slot(hash)];
      if (node.tag == 0) {
        break;
      }
      visit(node.symbol, index);
      if (!node.has_children) {
        break;
      }
    }
  }

  Match find_longest_match(const TextAtoms& atoms, size_t begin) const {
    Match match{kNoSymbol, begin + 1};
    visit_matches(atoms, begin, [&](uint32_t symbol, size_t end) {
      match.end = symbol != kNoSymbol ? end : match.end;
      match.symbol = symbol != kNoSymbol ? symbol : match.symbol;
    });
    return match;
  }

 private:
  struct Node {
    uint32_t tag = 0;  // Zero in an empty slot.
    uint32_t symbol : 31 = kNoSymbol;
    uint32_t has_children : 1 = 0;
  };

  static uint32_t get_tag(uint64_t hash) { return static_cast<uint32_t>(hash >> 12) | 1; }
  size_t find_slot(uint64_t hash) const {
    size_t slot = hash >> shift_;
    while (nodes_[slot].tag != get_tag(hash) && nodes_[slot].tag != 0)
      [[unlikely]] {
        slot = (slot + 1) & (nodes_.size() - 1);
      }
    return slot;
  }

  const size_t max_node_count_;
  std::vector<Node> nodes_;
  const int shift_;
  size_t node_count_ = 0;
};

}  // namespace driftless
