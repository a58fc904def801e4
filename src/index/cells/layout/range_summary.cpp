#include "index/cells/layout/range_summary.h"

namespace driftless {

std::vector<RangeSummary> summarize_ranges(const Partition& partition, size_t partition_index) {
  RangeSummary summary{.partition = &partition,
                       .max_norm = partition.max_norm,
                       .partition_index = static_cast<uint16_t>(partition_index),
                       .words = static_cast<uint16_t>((1U << partition.count_words()) - 1),
                       .end_tile = static_cast<uint16_t>(partition.tile_count)};
  if (partition.is_mixed()) {
    return {summary};
  }
  std::vector<RangeSummary> summaries;
  for (const CellRange& range : partition.ranges) {
    summary.range_index = summaries.size();
    summary.word_cones = partition.get_word_cones(summaries.size());
    summary.words = range.get_words();
    summary.first_tile = range.first_tile;
    summary.end_tile = range.get_end_tile();
    summary.cell = range.cell;
    summaries.push_back(summary);
  }
  return summaries;
}

}  // namespace driftless
