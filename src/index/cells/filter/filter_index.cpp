#include "index/cells/filter/filter_index.h"

#include <numeric>

#include "index/attributes/packed_array.h"
#include "index/cells/kernels/cell_kernels.h"
#include "index/multiversioned.h"
#include "index/prefetch.h"

namespace driftless {
namespace {

// Returns the index of the set bit with that many below it.
[[gnu::always_inline]] inline size_t select_bit(uint64_t bits, size_t rank) {
  size_t index = 0;
  for (size_t width = 32; width > 0; width /= 2) {
    const size_t count = count_bits_below(bits >> index, width);
    const size_t is_above = -size_t{rank >= count};
    rank -= count & is_above;
    index += width & is_above;
  }
  return index;
}

// Returns the index of the bit after the first one_count set bits from first_bit on. one_count is positive.
[[DRIFTLESS_MULTIVERSIONED]] size_t skip_set_bits(const uint64_t* words, size_t first_bit, size_t one_count) {
  size_t index = first_bit / 64;
  uint64_t word = words[index] & ~uint64_t{0} << first_bit % 64;
  for (size_t count = std::popcount(word); count < one_count; count = std::popcount(word)) {
    one_count -= count;
    word = words[++index];
  }
  return index * 64 + select_bit(word, one_count - 1) + 1;
}

using TileSet = std::array<uint64_t, kMaxPartitionWordCount>;

constexpr auto kSingleBits = [] {
  std::array<uint64_t, kWordTileCount> words{};
  for (size_t bit = 0; bit < words.size(); ++bit) {
    words[bit] = uint64_t{1} << bit;
  }
  return words;
}();

[[DRIFTLESS_MULTIVERSIONED]] size_t count_set_tiles(const TileSet& tiles) {
  size_t count = 0;
  for (const uint64_t word : tiles) {
    count += std::popcount(word);
  }
  return count;
}

}  // namespace

size_t count_run_rows(std::span<const RowRun> runs) {
  return std::transform_reduce(runs.begin(), runs.end(), size_t{0}, std::plus(),
                               std::mem_fn(&RowRun::row_count));
}

void BlockMask::reset_tiles(size_t tile_count) {
  tiles = {};
  std::fill_n(tiles.begin(), tile_count / kWordTileCount, ~uint64_t{0});
  if (tile_count % kWordTileCount != 0) {
    tiles[tile_count / kWordTileCount] = (uint64_t{1} << tile_count % kWordTileCount) - 1;
  }
  has_lanes = false;
  applied_count = 0;
}

size_t BlockMask::count_tiles() const {
  return count_set_tiles(tiles);
}

[[DRIFTLESS_MULTIVERSIONED]] uint32_t BlockMask::get_words() const {
  uint64_t words = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (size_t word = 0; word < tiles.size(); ++word) {
    words |= kSingleBits[word] & -uint64_t{tiles[word] != 0};
  }
  return words;
}

void FilterIndex::prefetch_lookups(std::span<const FilterIndex* const> indexes, const Condition& condition) {
  for (const FilterIndex* index : indexes) {
    prefetch_bytes(index, sizeof(FilterIndex));
  }
  std::vector<const AttributeDictionary*> dictionaries(indexes.size());
  std::ranges::transform(indexes, dictionaries.begin(), [](const FilterIndex* index) {
    prefetch_address(index->bitmap_bins_.data());
    prefetch_address(index->blocks_.data());
    return index->is_damaged() ? nullptr : &index->bins_.get_bounds();
  });
  AttributeDictionary::prefetch_lookups(dictionaries, {&condition, 1},
                                        [](size_t /*index*/, uint32_t /*offset*/) {});
}

std::optional<IndexedCondition> FilterIndex::look_up_condition(const Condition& condition) const {
  std::optional<BinSelection> bins = bins_.select_bins(condition);
  if (!bins) {
    return std::nullopt;
  }
  IndexedCondition indexed{std::move(*bins)};
  const auto occurrence_count = static_cast<double>(indexed.bins.occurrence_count);
  double listed_count = occurrence_count;
  for (OrdinalRange& range : indexed.bins.ranges) {
    const size_t first_index = indexed.bitmaps.size();
    for (auto bitmap = std::ranges::lower_bound(bitmap_bins_, range.begin, {}, &BitmapBin::bin);
         bitmap != bitmap_bins_.end() && bitmap->bin < range.end; ++bitmap) {
      indexed.bitmaps.push_back(bitmap - bitmap_bins_.begin());
      listed_count -= bitmap->occurrence_count;
    }
    if (indexed.bitmaps.size() - first_index == range.get_size()) {
      range = {};
    }
  }
  auto& ranges = indexed.bins.ranges;
  ranges.erase(std::ranges::remove(ranges, 0U, &OrdinalRange::get_size).begin(), ranges.end());
  const double selected_share = std::min(1.0, occurrence_count / static_cast<double>(row_count_));
  indexed.kept_share = indexed.bins.is_negated ? 1 - selected_share : selected_share;
  indexed.listed_count_per_tile = std::max(0.0, listed_count) / static_cast<double>(tile_count_);
  return indexed;
}

uint32_t FilterIndex::find_list_offset(uint32_t bin, size_t block) const {
  const uint32_t group = bin / kGroupBinCount;
  const uint32_t offset = group_offsets_[get_group_index(group, block)];
  if (bin % kGroupBinCount == 0) {
    return offset;
  }
  return skip_set_bits(blocks_[block].list_lengths, offset + group * kGroupBinCount, bin % kGroupBinCount) -
         bin;
}

void FilterIndex::prefetch_condition(const IndexedCondition& condition, size_t block) const {
  // The kernel prefetches the rest of a longer list.
  constexpr size_t kMaxPrefetchedPositionCount = 512;
  const Block& arrays = blocks_[block];
  for (const OrdinalRange range : condition.bins.ranges) {
    const uint32_t first_group = range.begin / kGroupBinCount;
    const uint32_t last_group = range.end / kGroupBinCount;
    const uint32_t begin = group_offsets_[get_group_index(first_group, block)];
    const uint32_t end = group_offsets_[get_group_index(last_group + 1, block)];
    prefetch_line(&arrays.list_lengths[(begin + first_group * kGroupBinCount) / 64]);
    prefetch_line(&arrays.list_lengths[(end + range.end) / 64]);
    prefetch_bytes(arrays.positions + begin,
                   sizeof(Slot) * std::min<size_t>(kMaxPrefetchedPositionCount, end - begin));
  }
}

void FilterIndex::prefetch_bitmaps(const IndexedCondition& condition, size_t block,
                                   const BlockMask& mask) const {
  const auto prefetch_bitmap = [&](size_t index) {
    const LaneMask* const bitmap = blocks_[block].get_bitmap(index);
    for (size_t word = 0; word < mask.tiles.size(); ++word) {
      uint64_t tiles = mask.tiles[word];
      tiles |= tiles >> 1;
      tiles |= tiles >> 2;
      static_assert(kLineTileCount == 8);
      visit_bits((tiles | tiles >> 4) & 0x0101'0101'0101'0101,
                 [&](size_t tile) { prefetch_line(&bitmap[word * kWordTileCount + tile]); });
    }
  };
  std::ranges::for_each(condition.bitmaps, prefetch_bitmap);
  if (condition.bins.is_negated) {
    prefetch_bitmap(bitmap_bins_.size());
  }
}

BlockCondition FilterIndex::locate_condition(const IndexedCondition& condition, size_t block) const {
  const Block& arrays = blocks_[block];
  BlockCondition located;
  for (const OrdinalRange range : condition.bins.ranges) {
    located.lists.emplace_back(arrays.positions + find_list_offset(range.begin, block),
                               arrays.positions + find_list_offset(range.end, block));
  }
  for (const uint32_t bitmap : condition.bitmaps) {
    located.bitmaps.push_back(arrays.get_bitmap(bitmap));
  }
  located.duplicate_bitmap = condition.bins.is_negated ? arrays.get_bitmap(bitmap_bins_.size()) : nullptr;
  return located;
}

std::optional<std::vector<RowRun>> FilterIndex::select_runs(
    std::span<const IndexedCondition* const> conditions, size_t max_row_count,
    const CellKernels& kernels) const {
  for (size_t block = first_run_block_; block < blocks_.size(); ++block) {
    for (const IndexedCondition* condition : conditions) {
      prefetch_condition(*condition, block);
    }
  }
  std::vector<uint32_t> run_indexes;
  BlockMask mask;
  for (size_t block = first_run_block_; block < blocks_.size(); ++block) {
    mask.reset_tiles(blocks_[block].tile_count);
    for (size_t index = 0; index < conditions.size() && mask.count_tiles() > 0; ++index) {
      kernels.restrict_mask(locate_condition(*conditions[index], block), mask);
    }
    for (size_t word = 0; word < mask.tiles.size(); ++word) {
      visit_bits(mask.tiles[word], [&](size_t word_tile) {
        const size_t tile = word * kWordTileCount + word_tile;
        visit_bits(mask.get_lanes(tile), [&](size_t lane) {
          // A negated condition also keeps the positions after the last run.
          if (const size_t run =
                  (block - first_run_block_) * kBlockPositionCount + tile * kTileRowCount + lane;
              run < runs_.size()) {
            prefetch_address(&runs_[run]);
            run_indexes.push_back(run);
          }
        });
      });
    }
    if (run_indexes.size() > max_row_count) {
      return std::nullopt;
    }
  }
  std::vector<RowRun> runs(run_indexes.size());
  std::ranges::transform(run_indexes, runs.begin(), [&](uint32_t run) { return runs_[run]; });
  return count_run_rows(runs) <= max_row_count ? std::optional(std::move(runs)) : std::nullopt;
}

size_t FilterIndex::get_size_bytes() const {
  size_t size_bytes =
      bins_.get_size_bytes() + std::span(group_offsets_).size_bytes() + std::span(runs_).size_bytes();
  for (const Block& block : blocks_) {
    size_bytes += block.bytes.size();
  }
  return size_bytes;
}

uint64_t FilterIndex::compute_checksum() const {
  return bins_.compute_checksum(hash_elements(
      bitmap_bins_, hash_elements(group_offsets_, hash_elements(duplicate_positions_,
                                                                hash_elements(runs_, first_run_block_)))));
}

void FilterIndex::verify_part(size_t check_number) const {
  const size_t part = check_number % (blocks_.size() + 1);
  if (part == blocks_.size() ? compute_checksum() != checksum_
                             : hash_elements(blocks_[part].bytes, 0) != blocks_[part].checksum) {
    is_damaged_.store(true, std::memory_order_relaxed);
  }
}

}  // namespace driftless
