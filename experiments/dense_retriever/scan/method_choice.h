// Chooses between the layouts and a pass over all codes, which is cheaper where the bounds rule out little:
// with a model that was not fitted, or if most queries are far from every passage.
#pragma once

#include "index/dense/scan/dense_workspace.h"

namespace driftless {

// Returns the cost of a seeded search in its layouts, as a multiple of comparing it with all their rows.
double estimate_pruned_cost(const DenseSearch& search, DenseWorkspace& workspace);

// Each method in use reads memory by itself, so one is chosen for all searches. Not thread-safe.
class MethodChoice {
 public:
  // active_count includes the recorded search.
  void record_search(double pruned_cost, size_t active_count);
  bool is_exhaustive() const { return is_exhaustive_; }

 private:
  // Moving averages.
  double mean_pruned_cost_ = 0;
  double mean_active_count_ = 0;
  bool is_exhaustive_ = false;
};

}  // namespace driftless
