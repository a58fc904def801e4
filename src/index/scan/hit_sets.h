// The ways to choose a query's top k: of rows, of the rows of a few documents, of texts, and of the values of
// a metadata field.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "index/query.h"
#include "index/store/segment.h"

namespace driftless {

struct HitEntry {
  bool operator<(const HitEntry& other) const {
    return distance != other.distance ? distance < other.distance : get_id() < other.get_id();
  }
  RowId get_id() const { return segment->get_id(row); }

  int32_t distance;
  uint32_t row;
  const Segment* segment;
  ValueDigest group_key = 0;
  uint32_t copy_count = 1;
};

// Not thread-safe.
class HitSet {
 public:
  virtual ~HitSet() = default;

  // Requires that entry is within the maximum distance. Returns false if entries with the same distance and a
  // greater ID cannot change the result.
  virtual bool add_entry(const HitEntry& entry) = 0;
  // Returns the distance of the k-th hit, once there are that many.
  virtual std::optional<int32_t> get_max_distance() const = 0;
  // In any order.
  virtual Result<std::vector<HitEntry>> list_entries() const = 0;
};

std::unique_ptr<HitSet> make_hit_set(const IndexQuery& query);

}  // namespace driftless
