#include "compression/prefix_code.h"

#include <algorithm>
#include <numeric>

namespace driftless {
namespace {

// Huffman's algorithm with two queues. weights ascend. Returns the depth of each leaf.
std::vector<uint32_t> compute_leaf_depths(std::vector<uint64_t> weights) {
  const size_t leaf_count = weights.size();
  std::vector<uint32_t> parents(2 * leaf_count - 1);
  for (size_t leaf = 0, inner = leaf_count; weights.size() < parents.size();) {
    uint64_t weight = 0;
    for (int child = 0; child < 2; ++child) {
      size_t& next =
          leaf < leaf_count && (inner == weights.size() || weights[leaf] <= weights[inner]) ? leaf : inner;
      weight += weights[next];
      parents[next++] = weights.size();
    }
    weights.push_back(weight);
  }
  std::vector<uint32_t> depths(parents.size());
  for (size_t node = parents.size() - 1; node-- > 0;) {
    depths[node] = depths[parents[node]] + 1;
  }
  depths.resize(leaf_count);
  return depths;
}

}  // namespace

std::vector<uint8_t> compute_code_lengths(std::span<const uint32_t> counts) {
  std::vector<uint32_t> symbols(counts.size());
  std::iota(symbols.begin(), symbols.end(), 0);
  std::ranges::stable_sort(symbols, {}, [&](uint32_t symbol) { return counts[symbol]; });
  // Raising the smallest counts shortens the longest codes.
  for (uint32_t min_count = 1;; min_count *= 2) {
    std::vector<uint64_t> weights(counts.size());
    std::ranges::transform(symbols, weights.begin(),
                           [&](uint32_t symbol) { return std::max(counts[symbol], min_count); });
    if (const std::vector<uint32_t> depths = compute_leaf_depths(std::move(weights));
        std::ranges::max(depths) <= kMaxPrefixCodeBits) {
      std::vector<uint8_t> lengths(counts.size());
      for (size_t index = 0; index < symbols.size(); ++index) {
        lengths[symbols[index]] = depths[index];
      }
      return lengths;
    }
  }
}

std::optional<PrefixCode> PrefixCode::create(std::span<const uint8_t> code_lengths) {
  std::array<uint64_t, kMaxPrefixCodeBits + 1> counts{};
  for (const uint8_t length : code_lengths) {
    if (length == 0 || length > kMaxPrefixCodeBits) {
      return std::nullopt;
    }
    ++counts[length];
  }
  PrefixCode code;
  uint64_t limit = 0;
  for (uint32_t length = 1, rank = 0; length <= kMaxPrefixCodeBits; rank += counts[length++]) {
    code.rank_offsets_[length] = rank - (limit >> (kMaxPrefixCodeBits - length));
    limit += counts[length] << (kMaxPrefixCodeBits - length);
    code.limits_[length] = limit;
  }
  if (limit != uint64_t{1} << kMaxPrefixCodeBits) {
    return std::nullopt;
  }
  for (uint32_t bits = 0; bits < code.min_lengths_.size(); ++bits) {
    code.min_lengths_[bits] =
        std::ranges::upper_bound(code.limits_, bits << (kMaxPrefixCodeBits - kLookupBits)) -
        code.limits_.begin();
  }
  return code;
}

std::vector<uint32_t> PrefixCode::list_symbols_by_rank(std::span<const uint8_t> code_lengths) {
  std::vector<uint32_t> symbols(code_lengths.size());
  std::iota(symbols.begin(), symbols.end(), 0);
  std::ranges::stable_sort(symbols, {}, [&](uint32_t symbol) { return code_lengths[symbol]; });
  return symbols;
}

std::vector<PrefixCodeword> PrefixCode::list_codewords() const {
  std::vector<PrefixCodeword> codewords;
  for (uint32_t length = 1; length <= kMaxPrefixCodeBits; ++length) {
    const uint32_t shift = kMaxPrefixCodeBits - length;
    for (uint32_t bits = limits_[length - 1] >> shift; bits < limits_[length] >> shift; ++bits) {
      codewords.push_back({bits, length});
    }
  }
  return codewords;
}

}  // namespace driftless
