// Merges the replies of several nodes to one batch of queries.
#pragma once

#include <span>
#include <vector>

#include "gateway/search_types.h"

namespace driftless {

// Checks that the reply is in `space` and that its arrays fit query_count and each other.
[[nodiscard]] Status validate_scan_response(const proto::ScanResponse& response, SpaceId space,
                                            size_t query_count);

struct NodeScan {
  uint32_t node = 0;
  const proto::ScanResponse* response = nullptr;  // Validated.
};

// Reads the replies query by query. They must cover disjoint shards, and outlive this object.
class ScanMerger {
 public:
  explicit ScanMerger(std::span<const NodeScan> scans);

  // Returns the top k of the next query, without text and metadata.
  std::vector<SearchHit> merge_next_query(uint32_t k);

 private:
  struct Cursor {
    NodeScan scan;
    int hit_index = 0;
    size_t id_offset = 0;
  };
  struct Candidate {
    uint32_t distance;
    std::string_view id;
    const Cursor* cursor;
    int hit_index;
  };

  std::vector<Cursor> cursors_;
  std::vector<Candidate> candidates_;
  int query_index_ = 0;
};

}  // namespace driftless
