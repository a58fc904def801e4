#include "index/scan/row_verifier.h"

namespace driftless {

bool SearchShare::offer_near_row(int32_t distance, SearchRow row) {
  // The factor lets a task make progress after adding rows has exhausted its share.
  if (cost >= 2 * max_cost) {
    deferred.rows.push_back(row);
    return true;
  }
  const SegmentView& view = *search->segments[row.segment];
  cost += RowVerifier::kBitmapTestCost;
  return !is_row_visible(view, row.row) || (search->filter && !search->filter->accepts_row(row, cost)) ||
         search->collector.offer_row(distance, view, row.row, cost);
}

void SearchShare::offer_duplicates(DuplicateRows duplicates) {
  std::optional<int32_t> distance;
  for (; !duplicates.entries.empty(); duplicates.entries = duplicates.entries.subspan(1)) {
    if (is_exhausted()) {
      deferred.duplicates.push_back(duplicates);
      return;
    }
    const std::optional<SearchRow> row = duplicates.layout.find_row(duplicates.entries.front());
    if (!row) {
      continue;
    }
    if (!distance) {
      const BiasedCode& code = search->segments[row->segment]->segment->get_code(row->row);
      distance = compute_distance(search->query.code, remove_bias(code));
      cost += RowVerifier::kComparisonCost;
    }
    if (!offer_row(*distance, *row)) {
      return;
    }
  }
}

void SearchShare::move_deferred_rows_to_backlog() {
  if (!deferred.rows.empty() || !deferred.duplicates.empty()) {
    search->backlog.push_chunk(std::exchange(deferred, {}));
  }
}

void RowVerifier::flush_rows() {
  std::array<int32_t, kCapacity> distances;
  kernels_.compute_distances({pairs_.data(), pair_count_}, distances.data());
  for (size_t index = 0; index < pair_count_; ++index) {
    targets_[index].share->offer_row(distances[index], targets_[index].row);
  }
  pair_count_ = 0;
}

}  // namespace driftless
