#include "index/scan/filtering.h"

#include <absl/container/flat_hash_set.h>

namespace driftless {
namespace {

// Fetching one row costs about as much as a pruned search spends on this many.
constexpr size_t kRowsPerListedRow = 80;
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
  size_t total_row_count = 0;
  size_t accepted_row_count = 0;
  for (const auto& [segment, row_count] : count_segment_rows(group.searches)) {
    const auto& selection = group.accepted_rows[segment] =
        segment->get_term_index().evaluate_filter(*group.filter, row_count);
    total_row_count += row_count;
    accepted_row_count += selection->row_count;
  }
  if (accepted_row_count > std::max(kMinListedRowCount, total_row_count / kRowsPerListedRow)) {
    for (Search* search : group.searches) {
      search->accepted_rows = &group.accepted_rows;
      search->accepted_share = static_cast<double>(accepted_row_count) / static_cast<double>(total_row_count);
    }
    return;
  }

  for (Search* search : group.searches) {
    search->method = SearchMethod::kListed;
    for (const IndexSnapshotPointer& snapshot : search->snapshots) {
      for (const SegmentView& view : snapshot->get_segments()) {
        group.accepted_rows.at(view.segment.get())->bitmap.visit_rows(view.row_count, [&](uint32_t row) {
          workspace.comparisons.add_row(*search, view, row);
        });
      }
    }
    workspace.scanned_pair_count += workspace.comparisons.get_row_count();
    workspace.comparisons.offer_rows(workspace.kernels);
  }
  group.accepted_rows.clear();
}

}  // namespace driftless
