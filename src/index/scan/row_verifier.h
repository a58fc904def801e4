// Takes rows that no bound has ruled out to a search's collector: exact distance, visibility, filter.
#pragma once

#include <vector>

#include "index/scan/search.h"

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

  Search* search = nullptr;
  WorkCost max_cost{};
  WorkCost cost{};
  RowBacklog::Chunk deferred;
};

// Collects pairs of a search and a row, to compute their distances with the rows prefetched.
class RowVerifier {
 public:
  explicit RowVerifier(const Kernels& kernels) : kernels_(kernels) {}

  void add_row(SearchShare& share, SearchRow row) {
    const Search& search = *share.search;
    if (search.filter && search.filter->is_rejected_by_bitmap(row)) {
      share.cost += kBitmapTestCost;
    } else if (share.is_exhausted()) {
      share.deferred.rows.push_back(row);
    } else {
      share.cost += kComparisonCost;
      pairs_[pair_count_] = {&search.segments[row.segment]->segment->get_code(row.row), &search.code};
      targets_[pair_count_] = {&share, row};
      if (++pair_count_ == kCapacity) {
        flush_rows();
      }
    }
  }

  // Adds the row of entry. The rows of a duplicate list are offered at once.
  void add_entry(SearchShare& share, const SearchLayout& layout, const Cluster& cluster, LayoutEntry entry) {
    if (entry.is_duplicate_list()) {
      share.offer_duplicates({layout, cluster.duplicate_lists[entry.get_list_index()]});
    } else if (const std::optional<SearchRow> row = layout.find_row(entry)) {
      add_row(share, *row);
    }
  }

  // Offers all added rows to their shares.
  void flush_rows();

  static constexpr WorkCost kBitmapTestCost{3};
  static constexpr WorkCost kComparisonCost{15};

 private:
  // Fewer rows at a time would not hide the latency of memory.
  static constexpr size_t kCapacity = 512;

  struct Target {
    SearchShare* share;
    SearchRow row;
  };

  const Kernels& kernels_;
  size_t pair_count_ = 0;
  std::array<CodePair, kCapacity> pairs_;
  std::array<Target, kCapacity> targets_;
};

}  // namespace driftless
