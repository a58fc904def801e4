// Merges the replies of several nodes to one batch of queries.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gateway/scan_plan.h"

namespace driftless {

// Checks that the reply is in `space` and that its arrays fit the plans and each other.
[[nodiscard]] Status validate_scan_response(const proto::ScanResponse& response, SpaceId space,
                                            std::span<const ScanPlan> plans);

struct NodeScan {
  std::optional<uint32_t> node;
  const proto::ScanResponse* response = nullptr;  // Validated.
};

struct MergedHits {
  std::vector<SearchHit> hits;  // Only an aggregator's hits may have a text. Empty unless is_complete.
  // False if a hit that a node left out, beyond node_k, could change the result.
  bool is_complete = true;
  // An aggregator has found that no node_k completes it.
  bool has_too_many_ties = false;
};

// Reads the replies query by query. They must cover disjoint shards, and outlive this object.
class ScanMerger {
 public:
  explicit ScanMerger(std::span<const NodeScan> scans);

  MergedHits merge_next_query(const ScanPlan& plan);

 private:
  using Position = std::pair<uint32_t, std::string_view>;  // Distance and ID.

  struct Reader {
    NodeScan scan;
    int hit_index = 0;
    int collapsed_hit_index = 0;
    int text_index = 0;
    size_t id_offset = 0;
  };
  struct Candidate {
    Position position;
    Version version = 0;
    std::optional<uint32_t> node;
    uint64_t text_hash = 0;
    uint64_t copy_count = 0;
    std::string_view text;
    std::string_view metadata;
  };

  // Fills candidates_. Returns the least last position of the replies that are full, and so may be truncated.
  std::optional<Position> read_candidates(const ScanPlan& plan);
  void collapse_candidates(const std::optional<SearchCursor>& cursor);

  std::vector<Reader> readers_;
  std::vector<Candidate> candidates_;
  int query_index_ = 0;
};

}  // namespace driftless
