#include "compression/symbol_trie.h"

#include <algorithm>
#include <bit>

#include "compression/huge_mapping.h"

namespace driftless {

SymbolTrie::SymbolTrie(size_t max_node_count)
    : max_node_count_(max_node_count),
      bucket_count_(std::bit_ceil(2 * max_node_count / kBucketSize + 2)),
      shift_(std::countl_zero(bucket_count_) + 1),
      mapping_(map_huge_pages(bucket_count_ * sizeof(Bucket))),
      buckets_(static_cast<Bucket*>(mapping_.get())) {
  for (Bucket& bucket : std::span(buckets_, bucket_count_)) {
    bucket.nodes.fill(kNoSymbol);
  }
}

bool SymbolTrie::insert_symbol(const TextAtoms& atoms, size_t begin, size_t end, uint32_t symbol) {
  uint64_t hash = 0;
  for (size_t index = begin; index < end; ++index) {
    hash = atoms.extend_hash(hash, index);
    const auto [bucket, slot] = find_slot(hash);
    node_count_ += std::exchange(bucket->tags[slot], get_tag(hash)) == 0 ? 1 : 0;
    uint32_t& node = bucket->nodes[slot];
    if (index + 1 < end) {
      node |= kChildFlag;
    } else if ((node & kNoSymbol) == kNoSymbol) {
      node = (node & kChildFlag) | symbol;
      return true;
    }
  }
  return false;
}

void SymbolTrie::prefetch_nodes(const TextAtoms& atoms) const {
  for (size_t index = 0; index + 1 < atoms.get_count(); ++index) {
    const uint64_t hash = atoms.extend_hash(0, index);
    __builtin_prefetch(&buckets_[hash >> shift_]);
    __builtin_prefetch(&buckets_[atoms.extend_hash(hash, index + 1) >> shift_]);
  }
}

// Each lane parses a part of the atoms greedily, one node at a time and without a branch, so that the lanes'
// cache misses overlap. A lane that starts within a symbol soon reaches the end of a later one.
void SymbolTrie::find_likely_matches(const TextAtoms& atoms, std::span<ShortMatch> matches) const {
  constexpr size_t kMaxLaneCount = 24;
  constexpr size_t kMinLaneAtomCount = 16;
  constexpr uint32_t kOneAtom = 1U << 24;  // In the bits of a ShortMatch.
  constexpr uint32_t kMaxAtomCount = 255;  // Only colliding hashes reach it.
  struct Lane {
    uint64_t hash;  // Of the atoms from begin to index.
    uint32_t begin;
    uint32_t index;
    uint32_t end;
    uint32_t match;  // The longest so far.
  };
  std::ranges::fill(matches, ShortMatch{});
  const uint64_t* const hashes = atoms.get_hashes();
  const size_t lane_count = std::min(kMaxLaneCount, matches.size() / kMinLaneAtomCount);
  std::array<Lane, kMaxLaneCount> lanes;  // NOLINT(*-member-init): only written ones are read.
  for (size_t index = 0; index < lane_count; ++index) {
    const uint32_t begin = matches.size() * index / lane_count;
    const uint32_t end = matches.size() * (index + 1) / lane_count;
    lanes[index] = {TextAtoms::combine_hashes(0, hashes[begin]), begin, begin, end, kNoSymbol | kOneAtom};
  }
  for (Lane* lanes_end = lanes.data() + lane_count; lanes_end != lanes.data();) {
    for (Lane* lane = lanes.data(); lane < lanes_end; ++lane) {
      const uint32_t node = find_node(lane->hash);
      const uint32_t symbol = node & kNoSymbol;
      const uint32_t atom_count = lane->index + 1 - lane->begin;
      // Both masks have all bits or none.
      const auto no_symbol_mask = static_cast<uint32_t>(static_cast<int32_t>((symbol + 1) << 7) >> 31);
      const auto child_mask =
          static_cast<uint64_t>(int64_t{static_cast<int32_t>(node & (atom_count - kMaxAtomCount))} >> 63);
      const uint32_t match =
          (lane->match & no_symbol_mask) | ((symbol | atom_count * kOneAtom) & ~no_symbol_mask);
      const uint32_t final_match = match & ~child_mask;
      matches[lane->begin] = std::bit_cast<ShortMatch>(final_match);
      lane->begin += final_match / kOneAtom;
      lane->index = lane->begin + (atom_count & child_mask);
      lane->match = (match & child_mask) | ((kNoSymbol | kOneAtom) & ~child_mask);
      lane->hash = TextAtoms::combine_hashes(lane->hash & child_mask, hashes[lane->index]);
      __builtin_prefetch(&buckets_[lane->hash >> shift_]);
      if (lane->index >= lane->end) [[unlikely]] {
        *lane = *--lanes_end;
      }
    }
  }
}

}  // namespace driftless
