// Chooses the layouts to replace with one.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

namespace driftless {

struct MergeCandidate {
  double row_count = 0;  // Without the deleted rows.
  size_t range_count = 0;
  bool needs_rebuild = false;
};

struct MergePolicy {
  // Returns indexes of candidates, which are ordered by falling row_count, or none if no merge is due. It
  // prefers the largest merge for whose row count may_start is true.
  std::vector<size_t> choose_merge(std::span<const MergeCandidate> candidates,
                                   absl::FunctionRef<bool(double row_count)> may_start) const;

  double max_row_count = 0;
  // A layout costs a search a few microseconds however small it is, so those up to this size are merged
  // sooner.
  double small_row_count = 0;
  // Rows arrive in bulk. The policy then leaves more layouts, and rewrites each row a quarter as often.
  bool is_bulk = false;
  // Nobody searches either, so the number of layouts matters only to the merges after the load.
  bool is_loading = false;
};

}  // namespace driftless
