// Counts the matches of a filter by the values of a field, or counts a field's distinct values.
#pragma once

#include <string>
#include <vector>

#include "common/concurrency/memory_budget.h"
#include "gateway/gateway_context.h"

namespace driftless {

struct GroupedCountRequest {
  std::string filter;
  // From encode_grouping(), or empty.
  std::string group_field;
  std::string distinct_field;
  // Unless zero, the count has one page of at most this many groups, whose keys follow after_key.
  uint32_t group_limit = 0;
  std::string after_key;
};

// With a distinct_field, each count is of its values. Otherwise it is of passages.
struct GroupedCount {
  struct Group {
    std::string value;  // As JSON.
    uint64_t count = 0;
  };

  uint64_t total_count = 0;
  // A page is ordered by key. Otherwise the largest is first, and the keys break ties.
  std::vector<Group> groups;
  std::string last_key;  // Of a page that is not the last.
};

// Covers all shards, or fails. memory grows with the values. The context must have a topology.
Task<Result<GroupedCount>> count_groups(const GatewayContext& context, const GroupedCountRequest& request,
                                        MemoryReservation& memory);

}  // namespace driftless
