// Chooses how a cell search applies its filter, and prepares that.
//
// Testing only the rows near the query takes about k / share tests, whatever the size of the shards. Finding
// all accepted rows takes time in proportion to the shards, and then leaves little to search. So wide filters
// test rows, and narrow ones list them. A search that meets more rejected rows than expected changes its
// plan.
#pragma once

#include "index/cells/scan/slot_filter.h"

namespace driftless {

class FilterPlan {
 public:
  // search has a filter, and outlives it.
  explicit FilterPlan(Search& search);

  // The search has to call run_step() while this is true. If that has given the plan a slot filter, the
  // search starts its scan again.
  bool needs_step() const {
    return state_ != State::kFinal &&
           (state_ != State::kTesting || search_.filter->get_row_test_cost() > row_test_limit_);
  }
  void run_step(WorkCost& cost, WorkCost max_cost);

  // An estimate, while the search tests rows.
  double get_accepted_share() const { return accepted_share_; }
  // Returns null unless the search is restricted to the accepted slots. They then need no test.
  const SlotFilter* find_slot_filter() const { return slot_filter_ ? &*slot_filter_ : nullptr; }

 private:
  enum class State { kChoosing, kTesting, kBuildingBitmaps, kFinal };

  double get_hit_count() const;
  // Returns how many accepted rows cost as much to locate as the search's matches do at that cost each.
  double compute_break_even_row_count(double match_ns, double row_ns) const;

  // Each returns the next state.
  State choose_method(WorkCost& cost);
  State build_bitmaps(WorkCost& cost, WorkCost max_cost);

  // Returns false if the filter's rarest condition has more rows than that.
  bool try_list_rows(double max_candidate_count, WorkCost& cost);
  void locate_rows(std::span<const SearchRow> accepted_rows, WorkCost& cost);

  Search& search_;
  State state_ = State::kChoosing;
  double accepted_share_ = 1;
  WorkCost row_test_limit_{};
  bool has_sampled_ = false;
  std::optional<SlotFilter> slot_filter_;
};

}  // namespace driftless
