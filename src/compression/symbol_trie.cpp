#include "compression/symbol_trie.h"

#include <bit>

namespace driftless {

SymbolTrie::SymbolTrie(size_t max_node_count)
    : max_node_count_(max_node_count),
      nodes_(std::bit_ceil(2 * max_node_count + 2)),
      shift_(std::countl_zero(nodes_.size()) + 1) {}

bool SymbolTrie::insert_symbol(const TextAtoms& atoms, size_t begin, size_t end, uint32_t symbol) {
  uint64_t hash = 0;
  for (size_t index = begin; index < end; ++index) {
    hash = atoms.extend_hash(hash, index);
    Node& node = nodes_[find_slot(hash)];
    node_count_ += node.tag == 0 ? 1 : 0;
    node.tag = get_tag(hash);
    if (index + 1 < end) {
      node.has_children = 1;
    } else if (node.symbol == kNoSymbol) {
      node.symbol = symbol;
      return true;
    }
  }
  return false;
}

void SymbolTrie::prefetch_nodes(const TextAtoms& atoms) const {
  for (size_t index = 0; index + 1 < atoms.get_count(); ++index) {
    const uint64_t hash = atoms.extend_hash(0, index);
    __builtin_prefetch(&nodes_[hash >> shift_]);
    __builtin_prefetch(&nodes_[atoms.extend_hash(hash, index + 1) >> shift_]);
  }
}

}  // namespace driftless
