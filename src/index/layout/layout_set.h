// The layouts of a node's shards in one space, at one time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "index/layout/layout.h"

namespace driftless {

// Immutable. It serves every snapshot that exists when the set is read: each row that such a snapshot sees
// before its shard's flushed end is in exactly one layout, and no layout has a row from that end on.
struct LayoutSet {
  using FlushedEnds = absl::flat_hash_map<uint64_t, RowPosition>;

  LayoutSet() = default;
  LayoutSet(std::span<const LayoutPointer> set_layouts, FlushedEnds member_ends);

  RowPosition get_flushed_end(uint64_t member_id) const {
    const auto entry = flushed_ends.find(member_id);
    return entry == flushed_ends.end() ? 0 : entry->second;
  }

  std::vector<LayoutView> layouts;
  // Numbers the segments of all layouts from zero on, by segment number.
  absl::flat_hash_map<uint64_t, uint32_t> segment_indexes;
  FlushedEnds flushed_ends;  // By member ID.
};

using LayoutSetPointer = std::shared_ptr<const LayoutSet>;

}  // namespace driftless
