#include "index/layout/merge_policy.h"

#include "index/layout/layout.h"

namespace driftless {
namespace {

// A layout is merged with smaller ones once it has at most this many times their rows.
constexpr double kMergeRatio = 8;
constexpr double kSmallMergeRatio = 32;
// Rewriting a layout of more than kLargeRowCount takes gigabytes from the page cache. That is not worth it
// for one repaired shard.
constexpr double kLargeMergeRatio = 4;
constexpr double kLargeRowCount = 10e6;
constexpr double kBulkMergeRatio = 0.4;
constexpr double kLoadMergeRatio = 0.1;
// Each new partition reads a whole partition of every source.
constexpr size_t kMaxSourceCount = 16;

}  // namespace

std::vector<size_t> MergePolicy::choose_merge(std::span<const MergeCandidate> candidates,
                                              absl::FunctionRef<bool(double row_count)> may_start) const {
  for (size_t first = 0; first < candidates.size(); ++first) {
    const MergeCandidate& largest = candidates[first];
    std::vector<size_t> indexes = {first};
    double row_count = largest.row_count;
    size_t range_count = largest.range_count;
    for (size_t index = first + 1; index < candidates.size() && indexes.size() < kMaxSourceCount; ++index) {
      if (row_count + candidates[index].row_count <= max_row_count &&
          range_count + candidates[index].range_count <= LayoutEntry::kMaxSegmentCount) {
        indexes.push_back(index);
        row_count += candidates[index].row_count;
        range_count += candidates[index].range_count;
      }
    }
    const double ratio = is_loading                             ? kLoadMergeRatio
                         : is_bulk                              ? kBulkMergeRatio
                         : largest.row_count <= small_row_count ? kSmallMergeRatio
                         : largest.row_count > kLargeRowCount   ? kLargeMergeRatio
                                                                : kMergeRatio;
    if (indexes.size() > 1 && largest.row_count <= ratio * (row_count - largest.row_count) &&
        may_start(row_count)) {
      return indexes;
    }
    if (largest.needs_rebuild && may_start(largest.row_count)) {
      return {first};
    }
  }
  return {};
}

}  // namespace driftless
