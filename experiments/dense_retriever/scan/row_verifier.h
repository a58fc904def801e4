// Takes rows that no bound has ruled out to a search's collector: exact distance, visibility, filter.
#pragma once

#include <vector>

#include "index/dense/scan/dense_search.h"

namespace driftless {

// One search's part in one task. Rows beyond its cost limit are deferred, so that a task ends soon whatever
// its searches ask for.
struct SearchShare {
  bool is_exhausted() const { return cost >= max_cost; }

  // Returns false if rows with the same distance and a greater ID cannot change the result.
  bool offer_row(int32_t distance, SearchRow row) {
    return distance <= search->collector.get_max_distance() && offer_near_row(distance, row);
  }
  bool offer_near_row(int32_t distance, SearchRow row);
  // Offers the rows for as long as they can change the result.
  void offer_duplicates(DuplicateRows duplicates);
  void move_deferred_rows_to_backlog();

  DenseSearch* search = nullptr;
  WorkCost max_cost{};
  WorkCost cost{};
  RowBacklog::Chunk deferred;
};

// Collects pairs of a search and a row, to compute their distances with the rows prefetched.
class RowVerifier {
 public:
  explicit RowVerifier(const Kernels& kernels) : kernels_(kernels) {}

  void add_row(SearchShare& share, SearchRow row) {
    rows_[row_count_] = {&share, row};
    if (++row_count_ == kCapacity) {
      flush_rows();
    }
  }

  // Adds the row of entry, or all rows of its duplicate list.
  void add_entry(SearchShare& share, const SearchLayout& layout, const Cluster& cluster, LayoutEntry entry) {
    if (entry.is_duplicate_list()) {
      const std::vector<LayoutEntry>* list = &cluster.duplicate_lists[entry.get_list_index()];
      __builtin_prefetch(list);
      lists_.push_back({&share, &layout, list});
    } else if (const std::optional<SearchRow> row = layout.find_row(entry)) {
      add_row(share, *row);
    }
  }

  // Offers rows of one segment to share at once. Requires that no added row is pending.
  void compare_rows(SearchShare& share, uint32_t segment, const RowBitmap& rows);

  // Offers all added rows to their shares.
  void flush_rows();

  static constexpr WorkCost kBitmapTestCost{3};
  static constexpr WorkCost kComparisonCost{11};

 private:
  // Fewer rows at a time would not hide the latency of memory.
  static constexpr size_t kCapacity = 512;

  struct PendingRow {
    SearchShare* share;
    SearchRow row;
  };
  struct PendingList {
    SearchShare* share;
    const SearchLayout* layout;
    const std::vector<LayoutEntry>* entries;
  };

  // Drops or defers the rows that need no comparison now, and sets pairs_ for the others.
  void select_rows();
  void flush_lists();

  const Kernels& kernels_;
  size_t row_count_ = 0;
  std::array<PendingRow, kCapacity> rows_;
  std::array<CodePair, kCapacity> pairs_;
  std::vector<PendingList> lists_;
};

}  // namespace driftless
