#include "index/scan/filtering.h"

#include <absl/container/flat_hash_set.h>

namespace driftless {
namespace {

// Fetching one row costs about as much as a pruned search spends on this many.
constexpr size_t kRowsPerListedRow = 64;
constexpr size_t kMinListedRowCount = 256;

// Returns the most rows that any of the searches sees in each segment.
absl::flat_hash_map<const Segment*, uint32_t> count_segment_rows(std::span<Search* const> searches) {
  absl::flat_hash_set<const IndexSnapshot*> snapshots;
  absl::flat_hash_map<const Segment*, uint32_t> row_counts;
  for (const Search* search : searches) {
    for (const IndexSnapshotPointer& snapshot : search->snapshots) {
      if (snapshots.insert(snapshot.get()).second) {
        for (const SegmentView& view : snapshot->get_segments()) {
          uint32_t& row_count = row_counts[view.segment.get()];
          row_count = std::max(row_count, view.row_count);
        }
      }
    }
  }
  return row_counts;
}

}  // namespace

void apply_filter(FilterGroup& group, ScanWorkspace& workspace) {
  const auto row_counts = count_segment_rows(group.searches);
  size_t total_row_count = 0;
  for (const auto& [segment, row_count] : row_counts) {
    total_row_count += row_count;
  }
  const size_t max_listed_count = std::max(kMinListedRowCount, total_row_count / kRowsPerListedRow);

  std::vector<uint16_t> rows;
  absl::flat_hash_map<const Segment*, std::pair<size_t, size_t>> row_ranges;  // Indexes in rows.
  bool is_listed = true;
  for (const auto& [segment, row_count] : row_counts) {
    const RowBitmap& accepted = group.accepted_rows[segment] =
        segment->get_term_index().evaluate_filter(*group.filter, row_count);
    const size_t begin = rows.size();
    is_listed = is_listed && accepted.list_rows(row_count, max_listed_count, rows);
    row_ranges[segment] = {begin, rows.size()};
  }
  if (!is_listed) {
    for (Search* search : group.searches) {
      search->accepted_rows = &group.accepted_rows;
    }
    return;
  }

  group.accepted_rows.clear();
  for (Search* search : group.searches) {
    search->method = SearchMethod::kListed;
    for (const IndexSnapshotPointer& snapshot : search->snapshots) {
      for (const SegmentView& view : snapshot->get_segments()) {
        const auto [begin, end] = row_ranges.at(view.segment.get());
        for (size_t index = begin; index < end; ++index) {
          workspace.comparisons.add_row(*search, view, rows[index]);
        }
      }
    }
    workspace.comparisons.offer_rows(workspace.kernels);
    workspace.scanned_pair_count += rows.size();
  }
}

}  // namespace driftless
