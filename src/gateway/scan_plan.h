// What each node is asked for, so that the merged replies answer a search.
#pragma once

#include <memory>
#include <span>

#include "gateway/search_types.h"

namespace driftless {

struct ScanPlan {
  std::shared_ptr<const SearchRequest> request;
  Code code{};
  // The hits that each node returns at most. The merge detects if that was too few.
  uint32_t node_k = 0;
};

// IDs are hashed to shards, so a node with a small share of the shards rarely holds many of the top k, and
// is asked for fewer. max_node_share is the largest fraction of the shards that one node hosts.
ScanPlan plan_scan(std::shared_ptr<const SearchRequest> request, const Code& code, double max_node_share);

// Raises node_k after an incomplete merge. Fails with kInvalidArgument at its limit.
[[nodiscard]] Status widen_scan(ScanPlan& plan);

// Leaves the shards and the timeout unset.
proto::ScanRequest build_scan_request(SpaceId space, std::span<const ScanPlan> plans);

}  // namespace driftless
