// Applies a search's filter within a cell scan.
//
// Every row is tested on its segment's attribute tables before it becomes a hit. That takes about a
// microsecond, so the layouts' filter indexes first remove most of the rejected rows from the scan. A
// condition costs time for each row that it selects in a partition. So a narrow one is applied before stage
// 1, and a wide one only to partitions in which enough has survived a later stage.
//
// If the tests still reject many rows, as on a field without postings, the search builds bitmaps of all
// accepted rows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "index/cells/scan/slot_filter.h"

namespace driftless {

class FilterPlan {
 public:
  // search has a filter, and outlives it.
  FilterPlan(Search& search, const CellKernels& kernels);

  // The search has to call run_step() while this is true, and not between the three restrict methods.
  bool needs_step() const { return rejected_test_cost_ >= next_step_test_cost_; }
  void run_step(WorkCost& cost, WorkCost max_cost);

  // Evaluates the conditions that have been looked up on the runs of each layout in which they are narrow.
  void select_runs(WorkCost& cost);
  // Returns the runs of a layout in which so few rows are left that a DirectScan is the fastest. Requires
  // that no step has run since select_runs().
  const std::vector<RowRun>* find_direct_runs(size_t layout_index) const;

  // False if select_slots() would have no effect.
  bool may_select_slots() const;
  // Evaluates the conditions on the runs of each layout in which so many of words are left that the runs'
  // slots make its masks faster than the conditions do. The search reads no other words from then on.
  void select_slots(std::span<const RangeWords> words, WorkCost& cost);

  // An estimate from the conditions that have been looked up.
  double get_accepted_share() const { return accepted_share_; }
  // Returns false if may_have_rows() holds for all partitions of the layout.
  bool excludes_partitions(size_t layout_index) const {
    return layouts_[layout_index].is_empty || layouts_[layout_index].slot_filter;
  }
  // Returns false if the partition certainly has no accepted row.
  bool may_have_rows(size_t layout_index, size_t partition_index) const;

  // Sets the workspace's masks for CellKernels::select_tiles(), and removes the words without a row. Seeds
  // are chosen among accepted rows, so they get wider conditions too.
  void restrict_partitions(std::span<PartitionScan> scans, bool is_seeding, CellWorkspace& workspace,
                           WorkCost& cost) const;
  // These two remove candidates from the results of stages 2 and 3 on those scans.
  void restrict_tiles(CellWorkspace& workspace, WorkCost& cost) const;
  void restrict_rows(std::span<const PartitionScan> scans, CellWorkspace& workspace,
                     std::vector<RowCandidates>& rows, WorkCost& cost) const;

  // rows are the end of a slot's duplicate list. Returns how many of them certainly are rejected, from the
  // first on.
  size_t count_rejected_duplicates(const PartitionScan& scan, std::span<const LayoutEntry> rows,
                                   WorkCost& cost);
  bool accepts_row(SearchRow row, WorkCost& cost);

 private:
  // A condition in one layout, and the effect of applying it together with those before it.
  struct PlannedCondition {
    IndexedCondition condition;
    double kept_row_share = 1;
    double kept_tile_share = 1;
    double kept_group_share = 1;
  };
  struct LayoutPlan {
    const FilterIndex* index;
    std::vector<PlannedCondition> conditions;  // In the order of application.
    std::optional<std::vector<RowRun>> direct_runs;
    std::optional<SlotFilter> slot_filter;
    double mask_ns = 0;     // Of all conditions in one full block.
    bool is_empty = false;  // It has no accepted row.
  };
  // The time that a search saves if all remaining positions of a block are removed.
  struct Savings {
    double group_ns = 0;  // Needs the removal of whole groups of tiles.
    double tile_ns = 0;   // Needs that of whole tiles.
    double row_ns = 0;
  };

  void look_up_next_condition(WorkCost& cost);
  void finish_bitmaps(WorkCost& cost);
  void schedule_next_step();
  // Returns the estimated count of accepted rows, or nothing if they cannot be found on runs.
  std::optional<double> estimate_run_rows(size_t layout_index) const;
  // Returns nothing if the runs have far more than row_count rows.
  std::optional<std::vector<RowRun>> find_runs(size_t layout_index, double row_count, WorkCost& cost) const;
  void select_layout_slots(std::span<const RangeWords> words, WorkCost& cost);
  static Savings estimate_initial_savings(const PartitionScan& scan);
  // Returns how many of the layout's conditions are worth their cost, including the applied ones.
  static size_t choose_condition_count(const LayoutPlan& layout, size_t block, size_t applied_count,
                                       size_t tile_count, Savings savings);
  // Returns that count for mask, and starts to load the conditions that it lacks.
  static size_t prepare_conditions(const LayoutPlan& layout, size_t block, Savings savings,
                                   const BlockMask& mask);
  // Applies those of the first condition_count conditions that mask lacks.
  void restrict_block(const LayoutPlan& layout, size_t block, size_t condition_count, BlockMask& mask,
                      WorkCost& cost) const;

  Search& search_;
  const CellKernels& kernels_;
  std::vector<LayoutPlan> layouts_;
  std::vector<const Condition*> unread_conditions_;  // The one with the fewest intervals last.
  size_t next_layout_ = 0;                           // For that one.
  double accepted_share_ = 1;
  WorkCost rejected_test_cost_{};
  WorkCost next_step_test_cost_{};
  // By layout and block.
  absl::flat_hash_map<std::pair<size_t, size_t>, std::unique_ptr<BlockMask>> duplicate_masks_;
};

}  // namespace driftless
