// The vectors of one segment's rows, in the form that the index's retriever reads.
#pragma once

#include <optional>
#include <string_view>

#include "common/types.h"

namespace driftless {

// As in a Segment, one thread at a time writes, and any thread reads the rows that a SegmentView covers.
class VectorColumn {
 public:
  virtual ~VectorColumn() = default;

  // Each row is set once.
  virtual void set_vector(uint32_t row, std::string_view vector) = 0;
  virtual void record_deletion(uint32_t /*row*/) {}
  // Returns nothing for a cleared row.
  virtual std::optional<EncodedVector> find_vector(uint32_t row) const = 0;
  // Counts the rows that ShardIndex::try_clear_codes() has cleared, and that are not deleted.
  virtual uint32_t get_cleared_count() const { return 0; }
};

}  // namespace driftless
