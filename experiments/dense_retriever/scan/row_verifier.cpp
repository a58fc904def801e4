#include "index/dense/scan/row_verifier.h"

namespace driftless {

bool SearchShare::offer_near_row(int32_t distance, SearchRow row) {
  // The factor lets a task make progress after adding rows has exhausted its share.
  if (cost >= 2 * max_cost) {
    deferred.rows.push_back(row);
    return true;
  }
  cost += RowVerifier::kBitmapTestCost;
  return search->offer_row(distance, row, cost);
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
      const BiasedCode& code = get_codes(*search->segments[row->segment]).get_code(row->row);
      distance = compute_distance(search->signed_code, remove_bias(code));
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

// Each loop has at most one cache miss per row, so that the misses of many rows overlap.
void RowVerifier::select_rows() {
  const std::span<const PendingRow> rows(rows_.data(), std::exchange(row_count_, 0));
  for (const auto [share, row] : rows) {
    if (share->search->filter) {
      share->search->filter->prefetch_bitmap(row);
    }
  }
  for (const auto [share, row] : rows) {
    const DenseSearch& search = *share->search;
    if (search.filter && search.filter->is_rejected_by_bitmap(row)) {
      share->cost += kBitmapTestCost;
    } else if (share->is_exhausted()) {
      share->deferred.rows.push_back(row);
    } else {
      share->cost += kComparisonCost;
      pairs_[row_count_] = {&get_codes(*search.segments[row.segment]).get_code(row.row), &search.code};
      rows_[row_count_++] = {share, row};
    }
  }
}

void RowVerifier::flush_lists() {
  for (const PendingList& list : lists_) {
    __builtin_prefetch(list.entries->data());
  }
  for (const auto [share, layout, entries] : lists_) {
    if (const std::optional<SearchRow> row = layout->find_row(entries->front())) {
      const BiasedCode& code = get_codes(*share->search->segments[row->segment]).get_code(row->row);
      __builtin_prefetch(&code.components.front());
      __builtin_prefetch(&code.components.back());
    }
  }
  for (const auto [share, layout, entries] : lists_) {
    share->offer_duplicates({*layout, *entries});
  }
  lists_.clear();
}

void RowVerifier::compare_rows(SearchShare& share, uint32_t segment, const RowBitmap& rows) {
  const BiasedCode* codes = &get_codes(*share.search->segments[segment]).get_code(0);
  const auto offer_pairs = [&](size_t pair_count) {
    std::array<int32_t, kCapacity> distances;
    kernels_.compute_distances({pairs_.data(), pair_count}, distances.data());
    const int32_t max_distance = share.search->collector.get_max_distance();
    for (size_t index = 0; index < pair_count; ++index) {
      if (distances[index] <= max_distance) {
        share.offer_row(distances[index], {segment, static_cast<uint32_t>(pairs_[index].row - codes)});
      }
    }
    share.cost += kComparisonCost * pair_count;
  };
  size_t count = 0;
  rows.visit_rows([&, codes, query = &share.search->code](uint32_t row) {
    __builtin_prefetch(&codes[row], 0, 2);
    pairs_[count] = {&codes[row], query};
    if (++count == kCapacity) {
      offer_pairs(std::exchange(count, 0));
    }
  });
  offer_pairs(count);
}

void RowVerifier::flush_rows() {
  select_rows();
  std::array<int32_t, kCapacity> distances;
  kernels_.compute_distances({pairs_.data(), row_count_}, distances.data());
  for (size_t index = 0; index < row_count_; ++index) {
    rows_[index].share->offer_row(distances[index], rows_[index].row);
  }
  row_count_ = 0;
  flush_lists();
}

}  // namespace driftless
