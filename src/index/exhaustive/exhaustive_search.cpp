#include "index/exhaustive/exhaustive_search.h"

#include <array>
#include <bit>

#include "index/exhaustive/code_column.h"
#include "index/multiversioned.h"
#include "index/scan/scan_workspace.h"

namespace driftless {
namespace {

constexpr uint32_t kBlockRowCount = 64;  // The rows of one word of a RowBitmap.
constexpr WorkCost kBlockCost{5};
constexpr WorkCost kComparisonCost{20};

const Code* get_codes(const SegmentView& view) {
  return static_cast<const CodeColumn&>(*view.vectors).get_codes();
}

// Equals compute_distance(), but widens the query only once.
[[DRIFTLESS_MULTIVERSIONED]] void compare_codes(const Code& query, const Code* codes,
                                                std::span<const uint32_t> rows, int32_t* distances) {
  std::array<int16_t, kDimensionCount> wide_query;
  std::ranges::copy(query, wide_query.begin());
  for (const uint32_t row : rows) {
    int32_t sum = 0;
    for (size_t index = 0; index < kDimensionCount; ++index) {
      const auto difference = static_cast<int16_t>(wide_query[index] - codes[row][index]);
      sum += difference * difference;
    }
    *distances++ = sum;
  }
}

}  // namespace

ExhaustiveSearch::ExhaustiveSearch(IndexQuery index_query, const SearchScope& scope)
    : Search(std::move(index_query), scope) {
  if (scope.snapshots.empty()) {
    return;
  }
  const Result<Code> code = parse_code(query.vector);
  if (const Status status = code.and_then(check_query_code); !status) {
    error = status.error();
    return;
  }
  code_ = *code;
}

void ExhaustiveSearch::run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) {
  if (!std::exchange(is_filter_prepared_, true)) {
    prepare_filter(cost);
  }
  if (filter && !filter->has_all_bitmaps()) {
    filter->build_bitmaps(cost, max_cost);
  }
  if (error || (filter && !filter->has_all_bitmaps())) {
    return;
  }
  while (needs_step() && cost + exempt_cost < max_cost) {
    const size_t compared_count = scan_next_block(cost);
    exempt_cost += kBlockCost + kComparisonCost * compared_count;
    workspace.statistics.scanned_pair_count += compared_count;
  }
}

size_t ExhaustiveSearch::scan_next_block(WorkCost& cost) {
  const auto [segment, first_row] = next_;
  const SegmentView& view = *segments[segment];
  if (first_row >= view.row_count || (filter && !filter->get_bitmap(segment))) {
    next_ = {segment + 1, 0};
    return 0;
  }
  next_.row += kBlockRowCount;
  uint64_t accepted_bits =
      ~uint64_t{0} >> (kBlockRowCount - std::min(kBlockRowCount, view.row_count - first_row));
  if (filter) {
    accepted_bits &= filter->get_bitmap(segment)->get_words()[first_row / kBlockRowCount];
  }
  std::array<uint32_t, kBlockRowCount> rows;
  size_t count = 0;
  for (; accepted_bits != 0; accepted_bits &= accepted_bits - 1) {
    rows[count++] = first_row + std::countr_zero(accepted_bits);
  }
  std::array<int32_t, kBlockRowCount> distances;
  compare_codes(code_, get_codes(view), std::span(rows).first(count), distances.data());
  for (size_t index = 0; index < count; ++index) {
    if (distances[index] <= collector.get_max_distance() && is_row_visible(view, rows[index])) {
      collector.offer_row(distances[index], view, rows[index], cost);
    }
  }
  return count;
}

std::vector<int32_t> ExhaustiveSearch::compute_distances(uint32_t segment, std::span<const uint32_t> rows,
                                                         WorkCost& cost) {
  std::vector<int32_t> distances(rows.size());
  compare_codes(code_, get_codes(*segments[segment]), rows, distances.data());
  cost += kComparisonCost * rows.size();
  return distances;
}

}  // namespace driftless
