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
  // The hits whose texts each aggregator adds to its reply.
  uint32_t text_count = 0;
};

// IDs are hashed to shards, so a node with a small share of the shards rarely holds many of the top k, and
// is asked for fewer. max_node_share is the largest fraction of the shards that one node hosts.
ScanPlan plan_scan(std::shared_ptr<const SearchRequest> request, const Code& code, double max_node_share);

// Returns a text_count with which few searches need a fetch of their own.
uint32_t compute_text_count(uint32_t k, double max_slice_share);

// Raises node_k after an incomplete merge. Returns false if node_k is at its limit.
[[nodiscard]] bool widen_scan(ScanPlan& plan);
// The error of a search whose scan cannot be widened.
Error make_tie_error();

// Decides which queries may share a batch, which runs until the deadline of its first.
class BatchLimit {
 public:
  BatchLimit(std::span<const ScanPlan> first_plans, TimePoint first_deadline);

  // Returns false if the batch's messages would grow too large, or deadline is much later than the first.
  bool try_add(std::span<const ScanPlan> plans, TimePoint deadline);

 private:
  TimePoint latest_deadline_;
  size_t hit_count_ = 0;
  size_t request_bytes_ = 0;
};

// Leaves the shards and the timeout unset.
proto::ScanRequest build_scan_request(SpaceId space, std::span<const ScanPlan> plans);

}  // namespace driftless
