// Selects, counts and lists the rows of a snapshot.
#pragma once

#include <string_view>
#include <vector>

#include "index/attributes/row_bitmap.h"
#include "index/snapshot.h"
#include "index/store/row_id.h"
#include "query/filter.h"

namespace driftless {

// Returns the rows that filter accepts. Fails with kTimeout at the deadline.
[[nodiscard]] Result<SegmentRows> select_rows(const IndexSnapshot& snapshot, const Filter& filter,
                                              TimePoint deadline);

// Counts those of the rows that are not deleted.
uint64_t count_visible_rows(const IndexSnapshot& snapshot, const SegmentRows& rows);

struct SelectedRow {
  RowId id;  // Valid while the snapshot exists.
  RowLocation location;

  auto operator<=>(const SelectedRow& other) const { return id <=> other.id; }
  bool operator==(const SelectedRow& other) const { return id == other.id; }
};

// Returns the first `limit` of the rows, by ID, that are after after_id and not deleted. limit is at least 1.
std::vector<SelectedRow> list_visible_rows(const IndexSnapshot& snapshot, const SegmentRows& rows,
                                           std::string_view after_id, size_t limit);

// The same for the rows that filter accepts. It evaluates the filter only in the segments that the page may
// reach, so that the pages of a long listing do not each cost a pass over the shard.
[[nodiscard]] Result<std::vector<SelectedRow>> list_matching_rows(const IndexSnapshot& snapshot,
                                                                  const Filter& filter,
                                                                  std::string_view after_id, size_t limit,
                                                                  TimePoint deadline);

// Call it after a count or a list, whose result is valid only if it succeeds. It fails with kUnavailable if
// memory has changed in a row that a list has read, in the deletion marks or, with uses_attributes, in the
// metadata of a row that is not deleted. The scrub repairs that damage.
[[nodiscard]] Status verify_selection(const IndexSnapshot& snapshot, bool uses_attributes);
// The same if only filter has read metadata. It verifies no more of a table than the filter needs, except in
// the segments that have any of read_rows, whose other fields have been read too.
[[nodiscard]] Status verify_filtered_selection(const IndexSnapshot& snapshot, const Filter& filter,
                                               const SegmentRows& read_rows = {});

}  // namespace driftless
