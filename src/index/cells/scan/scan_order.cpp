#include "index/cells/scan/scan_order.h"

namespace driftless {
namespace {

constexpr WorkCost kRangeCost{30};
constexpr size_t kSeedRangesPerWord = 2;
constexpr size_t kReservedRangeCount = 512;

// Returns the greatest weight of the words from first_word to last_word.
uint8_t find_max_weight(const uint8_t* weights, uint8_t first_word, uint8_t last_word) {
  using WordBytes [[gnu::vector_size(kMaxPartitionWordCount)]] = uint8_t;
  constexpr WordBytes kWords = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  const WordBytes selected = load_unaligned<WordBytes>(weights) &
                             WordBytes(kWords - first_word <= static_cast<uint8_t>(last_word - first_word));
  uint8_t max_weight = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (const uint8_t weight : std::bit_cast<std::array<uint8_t, sizeof(selected)>>(selected)) {
    max_weight = std::max(max_weight, weight);
  }
  return max_weight;
}

// Keeps `count` of the elements, with about the greatest estimates, in their order.
template <typename Bound>
std::vector<Bound> select_best_bounds(std::span<const Bound> bounds, size_t count) {
  std::vector<RankedIndex> ranking(bounds.size());
  for (uint32_t index = 0; index < bounds.size(); ++index) {
    ranking[index] = {bounds[index].estimate, index};
  }
  retain_best_estimates(ranking, count);
  std::vector<Bound> best_bounds(ranking.size());
  std::ranges::transform(ranking, best_bounds.begin(),
                         [&](RankedIndex ranked) { return bounds[ranked.index]; });
  return best_bounds;
}

}  // namespace

ScanOrder::ScanOrder(const ProjectedQuery& query, const WordWeights& word_weights, const CellKernels& kernels,
                     bool is_masked)
    : query_(query), word_weights_(word_weights), kernels_(kernels), is_masked_(is_masked) {
  ranges_.reserve(kReservedRangeCount);
  words_.reserve(kReservedRangeCount);
}

void ScanOrder::add_partition(const Partition& partition, uint32_t layout_index, uint16_t partition_index,
                              int32_t min_score) {
  // A small layout has a few rows of every cell. By their cells alone, such layouts would always come first.
  constexpr int32_t kScorePerHalving = 500;
  constexpr uint32_t kFullSlotCount = 4096;
  const uint8_t* const weights = word_weights_.get_weights(layout_index, partition_index);
  const auto add_range = [&](uint16_t range_index, size_t cell, uint32_t slot_count, uint32_t first_tile,
                             uint32_t end_tile) {
    const int32_t score = bound_cell_score(query_, partition, cell) +
                          kTermWeightUnit * find_max_weight(weights, first_tile / kWordTileCount,
                                                            (end_tile - 1) / kWordTileCount);
    const int halving_count =
        std::countl_zero(std::min(kFullSlotCount, slot_count)) - std::countl_zero(kFullSlotCount);
    if (score >= min_score) {
      ranges_.push_back({&partition, weights, layout_index, partition_index, range_index, score,
                         score - kScorePerHalving * halving_count});
    }
  };
  if (partition.is_mixed()) {
    add_range(0, query_.best_cell, partition.tile_count * kTileRowCount / kMaxCellCount, 0,
              partition.tile_count);
    return;
  }
  for (uint16_t index = 0; const CellRange& range : partition.ranges) {
    add_range(index++, range.cell, range.slot_count, range.first_tile, range.get_end_tile());
  }
}

std::span<const WordBound> ScanOrder::get_partition_words(size_t first_index) const {
  const auto first = words_.begin() + static_cast<ptrdiff_t>(first_index);
  return {first,
          std::find_if(first, words_.end(), [partition = first->range->partition](const WordBound& word) {
            return word.range->partition != partition;
          })};
}

size_t ScanOrder::add_scan(std::span<const WordBound> words, int32_t min_score,
                           std::vector<PartitionScan>& scans) const {
  uint32_t word_mask = 0;
  size_t count = 0;
  for (const WordBound& word : words) {
    word_mask |= uint32_t{word.max_score >= min_score} << word.word;
    count += word.max_score >= min_score ? 1 : 0;
  }
  if (count == 0) {
    return 0;
  }
  const RangeBound& range = *words.front().range;
  PartitionScan& scan = scans.emplace_back();
  scan.partition = range.partition;
  scan.words = words;
  scan.layout_index = range.layout_index;
  scan.partition_index = range.partition_index;
  scan.word_mask = word_mask;
  scan.is_masked = is_masked_;
  __builtin_prefetch(&scan.partition->word_ranges);  // The partition's second cache line.
  for (size_t term = 0; term < query_.query.terms.size(); ++term) {
    if (may_have_term(scan, term)) {
      word_weights_.prefetch_list_location(term, query_.query.terms[term].key, scan.layout_index,
                                           scan.partition_index, *scan.partition);
    }
  }
  return count;
}

std::vector<PartitionScan> ScanOrder::create_seed_scans(size_t word_count, int32_t min_score,
                                                        WorkCost& cost) {
  word_count = std::min(word_count, CellWorkspace::kMaxWordCount / 2);
  seed_ranges_ = select_best_bounds<RangeBound>(ranges_, kSeedRangesPerWord * word_count);
  cost += kRangeCost * seed_ranges_.size();
  kernels_.select_words(seed_ranges_, query_, min_score, words_);
  words_ = select_best_bounds<WordBound>(words_, word_count);
  std::vector<PartitionScan> scans;
  scans.reserve(CellWorkspace::kMaxBatchSize);
  for (size_t index = 0; index < words_.size() && scans.size() < CellWorkspace::kMaxBatchSize;) {
    const std::span<const WordBound> words = get_partition_words(index);
    add_scan(words, min_score, scans);
    index += words.size();
  }
  return scans;
}

void ScanOrder::rank_partitions(int32_t min_score, WorkCost& cost) {
  size_t count = 0;
  for (const RangeBound range : ranges_) {
    ranges_[count] = range;
    count += range.max_score >= min_score ? 1 : 0;
  }
  ranges_.resize(count);
  cost += kRangeCost * count;
  words_.clear();
  words_.reserve(kReservedRangeCount);
  kernels_.select_words(ranges_, query_, min_score, words_);
  partitions_.resize(count + 1);
  count = 0;
  RankedIndex current{};
  const Partition* partition = nullptr;
  for (uint32_t index = 0; const WordBound& word : words_) {
    const bool is_new = word.range->partition != std::exchange(partition, word.range->partition);
    count += is_new ? 1 : 0;
    current = {std::max(word.estimate, is_new ? INT32_MIN : current.estimate),
               is_new ? index : current.index};
    partitions_[count - 1] = current;
    ++index;
  }
  partitions_.resize(count);
  sort_by_estimate(partitions_);
}

void ScanOrder::take_batch(size_t word_count, int32_t min_score, std::vector<PartitionScan>& scans) {
  scans.clear();
  scans.reserve(CellWorkspace::kMaxBatchSize);
  for (size_t count = 0; next_partition_ < partitions_.size() && count < word_count &&
                         scans.size() < CellWorkspace::kMaxBatchSize;
       ++next_partition_) {
    const std::span<const WordBound> words = get_partition_words(partitions_[next_partition_].index);
    if (count + words.size() > CellWorkspace::kMaxWordCount) {
      return;
    }
    count += add_scan(words, min_score, scans);
  }
}

void ScanOrder::find_posting_lists(std::span<PartitionScan> scans) const {
  for (PartitionScan& scan : scans) {
    if (scan.partition->is_mixed()) {
      prefetch_bytes(scan.partition->tile_cells, scan.partition->tile_count * sizeof(TileCell));
    }
    for (size_t term = 0; term < query_.query.terms.size(); ++term) {
      scan.lists[term] = may_have_term(scan, term)
                             ? word_weights_.find_list(term, query_.query.terms[term].key, scan.layout_index,
                                                       scan.partition_index, *scan.partition)
                             : PostingList{};
      scan.lists[term].prefetch_header();
    }
  }
}

}  // namespace driftless
