#include "index/cells/scan/scan_order.h"

#include "index/multiversioned.h"
#include "index/prefetch.h"

namespace driftless {
namespace {

constexpr WorkCost kSummaryCost{3};
constexpr WorkCost kEstimateCost{7};
constexpr WorkCost kRangeCost{30};
constexpr size_t kSeedRangesPerWord = 2;
constexpr size_t kReservedRangeCount = 192;

[[DRIFTLESS_MULTIVERSIONED]] size_t count_words(std::span<const RangeWords> ranges) {
  size_t count = 0;
  for (const RangeWords& range : ranges) {
    count += std::popcount(range.words);
  }
  return count;
}

}  // namespace

ScanOrder::ScanOrder(const ProjectedQuery& query, const WordWeights& word_weights, const CellKernels& kernels,
                     bool is_masked)
    : query_(query), word_weights_(word_weights), kernels_(kernels), is_masked_(is_masked) {
  words_.reserve(kReservedRangeCount);
}

void ScanOrder::add_ranges(const CellLayout& layout, uint32_t layout_index,
                           std::span<const RangeSummary> summaries) {
  max_norm_ = std::max(max_norm_, layout.max_norm);
  if (!sources_.empty() && sources_.back().layout_index == layout_index &&
      std::to_address(sources_.back().summaries.end()) == summaries.data()) {
    sources_.back().summaries = {sources_.back().summaries.data(), std::to_address(summaries.end())};
  } else {
    sources_.push_back({summaries, word_weights_.get_weights(layout_index, 0), layout_index});
  }
}

void ScanOrder::select_ranges(int32_t min_score, WorkCost& cost) {
  size_t count = 0;
  for (const RangeSource& source : sources_) {
    count += source.summaries.size();
  }
  cost += kSummaryCost * count;
  ranges_.clear();
  ranges_.reserve(count);
  const CellWeights cell_weights = kernels_.compute_cell_weights(query_, max_norm_, min_score);
  for (const RangeSource& source : sources_) {
    kernels_.select_ranges(source, query_, cell_weights, ranges_);
  }
}

std::span<RangeWords> ScanOrder::get_partition_ranges(size_t first_index) {
  const auto first = words_.begin() + static_cast<ptrdiff_t>(first_index);
  auto end = first + 1;
  while (end != words_.end() && end->range.summary->partition == first->range.summary->partition) {
    ++end;
  }
  return {first, end};
}

void ScanOrder::add_scan(std::span<RangeWords> ranges, std::vector<PartitionScan>& scans) const {
  uint32_t word_mask = 0;
  for (const RangeWords& range : ranges) {
    word_mask |= range.words;
  }
  if (word_mask == 0) {
    return;
  }
  const SearchRange range = ranges.front().range;
  PartitionScan& scan = scans.emplace_back();
  scan.partition = range.summary->partition;
  scan.ranges = ranges;
  scan.layout_index = range.source->layout_index;
  scan.partition_index = range.summary->partition_index;
  scan.word_mask = word_mask;
  scan.is_masked = is_masked_;
}

// A term is in most scans or in few, so its loop is more predictable than that of a scan.
void ScanOrder::prefetch_list_locations(std::span<const PartitionScan> scans) const {
  for (size_t term = 0; term < query_.query.terms.size(); ++term) {
    const TermKey key = query_.query.terms[term].key;
    for (const PartitionScan& scan : scans) {
      if (may_have_term(scan, term)) {
        word_weights_.prefetch_list_location(term, key, scan.layout_index, scan.partition_index,
                                             *scan.partition);
      }
    }
  }
}

void ScanOrder::retain_best_words(size_t word_count) {
  std::vector<RankedIndex> ranking;
  ranking.reserve(words_.size() * kMaxPartitionWordCount);
  for (uint32_t first_index = 0; RangeWords & range : words_) {
    const ConeScores& scores = range.dense_scores;
    visit_bits(std::exchange(range.words, 0), [&](uint32_t word) {
      ranking.push_back({(scores.max_scores[word] + scores.center_scores[word]) / 2 +
                             kTermWeightUnit * range.range.get_word_weights()[word],
                         first_index + word});
    });
    first_index += kMaxPartitionWordCount;
  }
  retain_best_estimates(ranking, word_count);
  for (const RankedIndex ranked : ranking) {
    words_[ranked.index / kMaxPartitionWordCount].words |= 1U << ranked.index % kMaxPartitionWordCount;
  }
}

std::vector<PartitionScan> ScanOrder::create_seed_scans(size_t word_count, int32_t min_score,
                                                        WorkCost& cost) {
  word_count = std::min(word_count, CellWorkspace::kMaxWordCount / 2);
  select_ranges(min_score, cost);
  std::vector<RankedIndex> ranking(ranges_.size());
  kernels_.estimate_ranges(ranges_, query_, ranking.data());
  retain_best_estimates(ranking, kSeedRangesPerWord * word_count);
  cost += kEstimateCost * ranges_.size() + kRangeCost * ranking.size();
  for (size_t index = 0; index < ranking.size(); ++index) {
    ranges_[index] = ranges_[ranking[index].index];
  }
  kernels_.select_words(std::span(ranges_).first(ranking.size()), query_, min_score, words_);
  retain_best_words(word_count);
  std::vector<PartitionScan> scans;
  scans.reserve(CellWorkspace::kMaxBatchSize);
  for (size_t index = 0; index < words_.size() && scans.size() < CellWorkspace::kMaxBatchSize;) {
    const std::span<RangeWords> ranges = get_partition_ranges(index);
    add_scan(ranges, scans);
    index += ranges.size();
  }
  prefetch_list_locations(scans);
  return scans;
}

void ScanOrder::rank_partitions(int32_t min_score, WorkCost& cost) {
  select_ranges(min_score, cost);
  cost += kRangeCost * ranges_.size();
  kernels_.select_words(ranges_, query_, min_score, words_);
  ranking_min_score_ = min_score;
  partitions_.resize(words_.size());
  size_t count = 0;
  RankedIndex current{};
  const Partition* partition = nullptr;
  for (uint32_t index = 0; const RangeWords& words : words_) {
    const Partition* const previous = std::exchange(partition, words.range.summary->partition);
    prefetch_bytes(partition, 2 * sizeof(CacheLine));
    const bool is_new = partition != previous;
    count += is_new ? 1 : 0;
    current = {std::max(words.estimate, is_new ? INT32_MIN : current.estimate),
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
    const std::span<RangeWords> ranges = get_partition_ranges(partitions_[next_partition_].index);
    if (min_score > ranking_min_score_) {
      kernels_.retain_words(ranges, min_score);
    }
    count += count_words(ranges);
    if (count > CellWorkspace::kMaxWordCount) {
      break;
    }
    add_scan(ranges, scans);
  }
  prefetch_list_locations(scans);
}

void ScanOrder::retain_words(std::span<PartitionScan> scans, int32_t min_score) const {
  for (const PartitionScan& scan : scans.first(min_score > ranking_min_score_ ? scans.size() : 0)) {
    kernels_.retain_words(scan.ranges, min_score);
  }
}

std::span<const RangeWords> ScanOrder::list_words(int32_t min_score) {
  if (min_score > ranking_min_score_) {
    kernels_.retain_words(words_, min_score);
  }
  return words_;
}

void ScanOrder::find_posting_lists(std::span<PartitionScan> scans) const {
  for (PartitionScan& scan : scans) {
    if (scan.partition->is_mixed()) {
      prefetch_bytes(scan.partition->tile_cells, scan.partition->tile_count * sizeof(TileCell));
    }
    prefetch_address(scan.partition->ranges.data());
  }
  for (size_t term = 0; term < query_.query.terms.size(); ++term) {
    const TermKey key = query_.query.terms[term].key;
    for (PartitionScan& scan : scans) {
      const PostingList list =
          may_have_term(scan, term)
              ? word_weights_.find_list(term, key, scan.layout_index, scan.partition_index, *scan.partition)
              : PostingList{};
      list.prefetch_header();
      scan.lists[term] = list;
    }
  }
}

}  // namespace driftless
