// One shard's page of a list, by ID or by a field.
#pragma once

#include "index/selection.h"
#include "proto/selection.pb.h"

namespace driftless {

struct ListedRow {
  std::string position;  // The ID, after the sort key if the list has an order.
  RowLocation location;
};

// Returns the first `limit` of the rows that follow after_position in the request's order, and are not
// deleted. limit is at least 1.
[[nodiscard]] Result<std::vector<ListedRow>> list_rows(const IndexSnapshot& snapshot, const SegmentRows& rows,
                                                       const proto::SelectRequest& request,
                                                       std::string_view after_position, size_t limit,
                                                       TimePoint deadline);

std::vector<ListedRow> format_positions(std::span<const SelectedRow> rows);

}  // namespace driftless
