#include "index/cells/scan/partition_ranking.h"

#include "index/multiversioned.h"

namespace driftless {
namespace {

constexpr double kSeedPartitionCount = 4;
constexpr double kSeedTileCount = 96;
constexpr double kSeedTilesPerHit = 2;
constexpr double kSeedBlockCount = 32;
constexpr double kSeedBlocksPerHit = 2;
constexpr double kTermPriority = 1;

[[DRIFTLESS_MULTIVERSIONED]] void find_posting_lists(std::span<PartitionScan> scans, const CellQuery& query) {
  constexpr size_t kPrefetchDistance = 6;
  for (size_t index = 0; index < scans.size() + kPrefetchDistance; ++index) {
    if (index < scans.size()) {
      for (const QueryTerm& term : query.terms) {
        scans[index].partition->postings.prefetch_entry(term.key);
      }
    }
    if (index >= kPrefetchDistance) {
      PartitionScan& scan = scans[index - kPrefetchDistance];
      int32_t term_score = 0;
      int32_t frequent_term_score = 0;
      for (size_t term = 0; term < query.terms.size(); ++term) {
        const uint32_t reference = scan.references[term] =
            scan.partition->postings.find_reference(query.terms[term].key);
        term_score += kTermWeightUnit * query.terms[term].weight * (reference != 0);
        frequent_term_score +=
            kTermWeightUnit * query.terms[term].weight * static_cast<int32_t>(reference % 2);
      }
      scan.priority = static_cast<float>(scan.max_score) +
                      kTermPriority * static_cast<float>(term_score + frequent_term_score) / 2;
      scan.max_score += term_score;
    }
  }
}

// Moves the count elements with the highest keys to the front, and returns them.
template <typename Element, typename GetKey>
std::span<Element> select_best(std::span<Element> elements, size_t count, const GetKey& get_key) {
  if (count >= elements.size()) {
    return elements;
  }
  std::ranges::nth_element(elements, elements.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                           get_key);
  return elements.first(count);
}

}  // namespace

void rank_scans(std::vector<PartitionScan>& scans, const ProjectedQuery& query, int32_t min_score) {
  int32_t max_term_score = 0;
  for (const QueryTerm& term : query.query.terms) {
    max_term_score += kTermWeightUnit * term.weight;
  }
  for (const PartitionScan& scan : scans) {
    __builtin_prefetch(scan.partition->ranges.data());
  }
  for (PartitionScan& scan : scans) {
    scan.max_score = 0;
    for (const CellRange& range : scan.partition->ranges) {
      scan.max_score = std::max(scan.max_score, bound_cell_score(query, *scan.partition, range.cell));
    }
  }
  std::erase_if(scans,
                [&](const PartitionScan& scan) { return scan.max_score + max_term_score < min_score; });
  find_posting_lists(scans, query.query);
  std::erase_if(scans, [&](const PartitionScan& scan) { return scan.max_score < min_score; });
  std::ranges::sort(scans, std::greater(), &PartitionScan::priority);
}

void prefetch_scans(std::span<const PartitionScan> scans, const ProjectedQuery& query) {
  for (const PartitionScan& scan : scans) {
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

std::vector<BlockCandidate> select_seed_blocks(std::span<const PartitionScan> scans,
                                               const ProjectedQuery& query, int32_t min_score,
                                               size_t hit_count, CellWorkspace& workspace) {
  scans = scans.first(std::min<size_t>(scans.size(), kSeedPartitionCount));
  prefetch_scans(scans, query);
  workspace.kernels.select_tiles(scans, query, min_score, workspace);
  const std::span<TileCandidate> tiles = select_best(
      std::span(workspace.tiles.data(), workspace.tile_count), kSeedTileCount + kSeedTilesPerHit * hit_count,
      [](const TileCandidate& tile) { return tile.center_score + tile.term_score; });
  std::ranges::sort(tiles, {}, &TileCandidate::batch_index);
  std::vector<BlockCandidate> blocks;
  workspace.kernels.select_blocks(tiles, min_score, workspace, blocks);
  for (BlockCandidate& block : blocks) {
    block.center_score += kTermWeightUnit * std::ranges::max(block.weights);
  }
  blocks.resize(select_best(std::span(blocks), kSeedBlockCount + kSeedBlocksPerHit * hit_count,
                            &BlockCandidate::center_score)
                    .size());
  std::ranges::sort(blocks, std::greater(), &BlockCandidate::center_score);
  return blocks;
}

}  // namespace driftless
