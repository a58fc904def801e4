#include "index/cells/scan/partition_ranking.h"

#include <numeric>

#include "index/multiversioned.h"

namespace driftless {
namespace {

// Seeding bounds the tiles of some partitions, reads the terms of the best tiles, and scores rows of the best
// of those. journal/cell-search.md compares other sizes.
constexpr size_t kSeedPartitionCount = 4;
constexpr size_t kHitsPerSeedPartition = 48;
constexpr size_t kSeedTileCount = 48;
constexpr size_t kSeedTilesPerHit = 2;
constexpr size_t kScoredTileCount = 12;
// A seed row's terms score at most this much less than those of the best row in its tile.
constexpr int32_t kMaxSeedShortfall = 1000;

[[DRIFTLESS_MULTIVERSIONED]] void look_up_term(std::span<PartitionScan> scans, size_t term_index,
                                               QueryTerm term) {
  const int32_t score = kTermWeightUnit * term.weight;
  for (const PartitionScan& scan : scans) {
    if ((scan.possible_terms >> term_index & 1) != 0) {
      scan.partition->postings.prefetch_entry(term.key);
    }
  }
  for (PartitionScan& scan : scans) {
    const bool is_possible = (scan.possible_terms >> term_index & 1) != 0;
    const uint32_t reference = scan.references[term_index] =
        is_possible ? scan.partition->postings.find_reference(term.key) : 0;
    const int32_t lost_score = reference == 0 ? score : 0;
    scan.term_score -= lost_score;
    scan.max_score = std::min(scan.max_score, scan.max_dense_score + scan.term_score);
    // A term with a slot list is in few of the partition's rows, so it counts half.
    scan.priority -= is_possible ? (lost_score + (reference % 2 == 0 ? score : 0)) / 2 : 0;
  }
}

uint8_t find_max_weight(const RowCandidates& rows) {
  uint8_t max_weight = 0;
  if (rows.lanes == ~LaneMask{0}) {
    for (const uint8_t weight : rows.weights) {
      max_weight = std::max(max_weight, weight);
    }
  } else {
    visit_bits(rows.lanes, [&](size_t lane) { max_weight = std::max(max_weight, rows.weights[lane]); });
  }
  return max_weight;
}

// Keeps the count elements with the highest scores, in their order. A histogram needs no unpredictable
// branch.
template <typename Element, typename GetScore>
std::span<Element> select_best(std::span<Element> elements, size_t count, const GetScore& get_score) {
  constexpr int32_t kBucketCount = 512;
  constexpr int32_t kBucketWidth = 128;
  if (count >= elements.size()) {
    return elements;
  }
  const auto get_bucket = [&](const Element& element) {
    return std::clamp(std::invoke(get_score, element) / kBucketWidth, 0, kBucketCount - 1);
  };
  std::array<uint16_t, kBucketCount> counts{};
  for (const Element& element : elements) {
    ++counts[get_bucket(element)];
  }
  int32_t last_bucket = kBucketCount - 1;
  for (; counts[last_bucket] < count; --last_bucket) {
    count -= counts[last_bucket];
  }
  size_t kept_count = 0;
  for (const Element element : elements) {
    const int32_t bucket = get_bucket(element);
    const size_t is_last = size_t{bucket == last_bucket} & size_t{count > 0};
    elements[kept_count] = element;
    kept_count += is_last | size_t{bucket > last_bucket};
    count -= is_last;
  }
  return elements.first(kept_count);
}

// A counting sort, which does not order priorities that are nearly equal.
void sort_by_priority(std::span<UnreadPartition> partitions) {
  constexpr size_t kBucketCount = 512;
  int32_t max_priority = 0;
  for (const UnreadPartition& unread : partitions) {
    max_priority = std::max(max_priority, unread.priority);
  }
  const int shift = std::bit_width(static_cast<uint32_t>(max_priority) / kBucketCount);
  std::array<uint32_t, kBucketCount> offsets{};
  for (const UnreadPartition& unread : partitions) {
    ++offsets[unread.priority >> shift];
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const UnreadPartition& unread : std::vector(partitions.begin(), partitions.end())) {
    partitions[offsets[unread.priority >> shift]++] = unread;
  }
}

}  // namespace

void rank_partitions(std::span<UnreadPartition> partitions, const ProjectedQuery& query) {
  // A small layout has a few rows of every cell. By their cells alone, such layouts would always come first.
  constexpr int32_t kScorePerDoubling = 500;
  constexpr uint32_t kFullSlotCount = 4096;
  for (UnreadPartition& unread : partitions) {
    const Partition& partition = *unread.partition;
    unread.max_dense_score = unread.max_score = unread.priority = 0;
    const auto add_cell = [&](size_t cell, uint32_t slot_count, size_t first_tile, size_t end_tile) {
      const int32_t dense_score = bound_cell_score(query, partition, cell);
      uint8_t weight = 0;
      for (size_t word = first_tile / kWordTileCount; word * kWordTileCount < end_tile; ++word) {
        weight = std::max(weight, unread.word_weights[word]);
      }
      const int32_t score = dense_score + kTermWeightUnit * weight;
      unread.max_dense_score = std::max(unread.max_dense_score, dense_score);
      unread.max_score = std::max(unread.max_score, score);
      const auto doubling_count = static_cast<int32_t>(std::bit_width(std::min(kFullSlotCount, slot_count)));
      unread.priority = std::max(unread.priority, score + kScorePerDoubling * doubling_count);
    };
    if (partition.is_mixed()) {
      add_cell(query.best_cell, partition.tile_count * kTileRowCount / kMaxCellCount, 0,
               partition.tile_count);
      continue;
    }
    for (const CellRange& range : partition.ranges) {
      add_cell(range.cell, range.slot_count, range.first_tile, range.get_end_tile());
    }
  }
  sort_by_priority(partitions);
}

size_t find_posting_lists(std::span<PartitionScan> scans, const CellQuery& query, int32_t min_score) {
  for (size_t index = 0; index < query.terms.size(); ++index) {
    look_up_term(scans, index, query.terms[index]);
    scans = {scans.begin(), std::remove_if(scans.begin(), scans.end(), [&](const PartitionScan& scan) {
               return scan.max_score < min_score;
             })};
  }
  std::ranges::sort(scans, std::greater(), &PartitionScan::priority);
  return scans.size();
}

void prefetch_scans(std::span<const PartitionScan> scans, const ProjectedQuery& query) {
  for (const PartitionScan& scan : scans) {
    if (scan.partition->is_mixed()) {
      prefetch_bytes(scan.partition->tile_cells, scan.partition->tile_count * sizeof(TileCell));
    }
    for (size_t term = 0; term < query.query.terms.size(); ++term) {
      if (const PostingList list = scan.partition->postings.get_list(scan.references[term]);
          list.bytes != nullptr) {
        __builtin_prefetch(list.bytes);
        __builtin_prefetch(list.bytes + sizeof(CacheLine) - 1);
        __builtin_prefetch(list.bytes + (list.is_tile_map ? 2 * sizeof(CacheLine) : 0));
      }
    }
  }
}

std::span<const PartitionScan> select_seed_scans(std::span<const PartitionScan> scans, size_t hit_count) {
  return scans.first(std::min(
      {scans.size(), kSeedPartitionCount + hit_count / kHitsPerSeedPartition, CellWorkspace::kMaxBatchSize}));
}

std::vector<RowCandidates> select_seed_rows(std::span<const PartitionScan> scans, const ProjectedQuery& query,
                                            int32_t min_score, size_t hit_count, CellWorkspace& workspace) {
  prefetch_scans(scans, query);
  const size_t tile_count = kSeedTileCount + kSeedTilesPerHit * hit_count;
  workspace.kernels.select_tiles(scans, query, min_score, tile_count, workspace);
  const std::span<TileCandidate> tiles =
      select_best(std::span(workspace.tiles.data(), workspace.tile_count), tile_count,
                  [](const TileCandidate& tile) { return tile.center_score + tile.term_score; });
  std::vector<RowCandidates> rows;
  rows.reserve(tiles.size());
  workspace.kernels.select_rows(tiles, query, min_score, workspace, rows);
  struct Estimate {
    int32_t score;
    uint16_t index;
    uint8_t max_weight;
  };
  std::vector<Estimate> estimates(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint8_t max_weight = find_max_weight(rows[index]);
    estimates[index] = {rows[index].center_score + kTermWeightUnit * max_weight, static_cast<uint16_t>(index),
                        max_weight};
  }
  const std::span<Estimate> best =
      select_best(std::span(estimates), kScoredTileCount + hit_count, &Estimate::score);
  std::ranges::sort(best, std::greater(), &Estimate::score);
  std::vector<RowCandidates> seeds;
  seeds.reserve(best.size());
  for (const Estimate estimate : best) {
    RowCandidates& seed = seeds.emplace_back(rows[estimate.index]);
    const int32_t min_weight = estimate.max_weight - kMaxSeedShortfall / kTermWeightUnit;
    for (size_t lane = 0; lane < kTileRowCount; ++lane) {
      seed.lanes &= ~(LaneMask{seed.weights[lane] < min_weight} << lane);
    }
  }
  return seeds;
}

}  // namespace driftless
