// The vectors of one segment's rows, in the form that the index's retriever reads.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/types.h"

namespace driftless {

// As in a Segment, one thread at a time writes, and any thread reads the rows that a SegmentView covers.
class VectorColumn {
 public:
  virtual ~VectorColumn() = default;

  // Each row is set once.
  virtual void set_vector(uint32_t row, std::string_view vector) = 0;
  virtual std::string_view read_vector(uint32_t row) const = 0;
};

}  // namespace driftless
