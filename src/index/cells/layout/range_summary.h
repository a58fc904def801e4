// What a search needs to bound the words of a layout, in one array, so that it reads only the partitions that
// it scans.
#pragma once

#include <vector>

#include "index/cells/layout/partition.h"

namespace driftless {

// A copy of some fields of one cell range and its partition, or of a whole mixed partition.
struct RangeSummary {
  bool operator==(const RangeSummary&) const = default;
  bool is_mixed() const { return word_cones == nullptr; }

  const Partition* partition;
  const CacheLine* word_cones;
  float max_norm;
  uint16_t partition_index;
  uint16_t words;  // See CellRange::get_words().
  uint16_t first_tile;
  uint16_t end_tile;
  uint8_t cell;  // Zero if it is mixed, like the next.
  uint8_t range_index;
};

std::vector<RangeSummary> summarize_ranges(const Partition& partition, size_t partition_index);

}  // namespace driftless
