// The part of a segment that a reader may see.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

namespace driftless {

class Segment;
class AttributeIndex;
class VectorColumn;

// Takes the ID and the version of a row. Thread-safe.
using RowPredicate = std::function<bool(std::string_view id, uint64_t version)>;

// The state of one segment at the time of a snapshot. Later appends and deletions are invisible.
struct SegmentView {
  std::shared_ptr<const Segment> segment;
  uint64_t segment_number = 0;  // Reading it from the segment would be a cache miss.
  uint32_t row_count = 0;       // Including deleted rows.
  uint32_t deletion_count = 0;
  std::shared_ptr<const AttributeIndex> attributes;
  std::shared_ptr<const VectorColumn> vectors;  // Null once the layouts hold them all.
  // Null except in the result of IndexSnapshot::hide_rows().
  std::shared_ptr<const RowPredicate> is_hidden;
};

// A row of a snapshot. It is valid while the snapshot exists.
struct RowLocation {
  const Segment* segment = nullptr;
  uint32_t row = 0;
};

}  // namespace driftless
