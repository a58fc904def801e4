// One query in progress, in model formats 1 and 2.
#pragma once

#include "index/scan/search.h"

namespace driftless {

// Evaluates the filter on all segments, and then compares the query with every row that the filter accepts.
class ExhaustiveSearch final : public Search {
 public:
  ExhaustiveSearch(IndexQuery index_query, const SearchScope& scope);

  bool needs_step() const override { return !is_filter_prepared_ || next_.segment < segments.size(); }
  void run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) override;
  std::vector<int32_t> compute_distances(uint32_t segment, std::span<const uint32_t> rows,
                                         WorkCost& cost) override;

 private:
  // Compares the accepted rows among the next 64, and returns their count.
  size_t scan_next_block(WorkCost& cost);

  Code code_{};
  bool is_filter_prepared_ = false;
  SearchRow next_{};
};

}  // namespace driftless
