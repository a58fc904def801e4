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
};

// With a distinct_field, each count is of its values. Otherwise it is of passages.
struct GroupedCount {
  struct Group {
    std::string value;  // As JSON.
    uint64_t count = 0;
  };

  uint64_t total_count = 0;
  std::vector<Group> groups;  // The largest first, and then in the order of their values.
};

// Covers all shards, or fails. memory grows with the values. The context must have a topology.
Task<Result<GroupedCount>> count_groups(const GatewayContext& context, const GroupedCountRequest& request,
                                        MemoryReservation& memory);

}  // namespace driftless
