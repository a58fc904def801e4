// Counts and lists the rows of a snapshot that a filter accepts. Both fail with kTimeout at the deadline.
#pragma once

#include <string_view>
#include <vector>

#include "common/passages/filter.h"
#include "index/snapshot.h"

namespace driftless {

struct SelectedRow {
  std::string_view id;  // Valid while the snapshot exists.
  Version version = 0;

  auto operator<=>(const SelectedRow&) const = default;
};

[[nodiscard]] Result<uint64_t> count_matching_rows(const IndexSnapshot& snapshot, const Filter& filter,
                                                   TimePoint deadline);

// Returns the first `limit` rows, by ID, after after_id. limit is at least 1.
[[nodiscard]] Result<std::vector<SelectedRow>> list_matching_rows(const IndexSnapshot& snapshot,
                                                                  const Filter& filter,
                                                                  std::string_view after_id, size_t limit,
                                                                  TimePoint deadline);

}  // namespace driftless
