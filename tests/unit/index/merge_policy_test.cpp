#include "index/layout/merge_policy.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

size_t count_merged_layouts(const std::vector<MergeCandidate>& candidates) {
  return MergePolicy{.max_row_count = 36e6}.choose_merge(candidates, [](double) { return true; }).size();
}

TEST(MergePolicy, leaves_one_repaired_shard_beside_the_large_layouts) {
  EXPECT_EQ(count_merged_layouts({{35e6}, {25e6}, {5e6}}), 0);
  EXPECT_EQ(count_merged_layouts({{35e6}, {20e6}, {5e6}, {5e6}}), 3);
  EXPECT_EQ(count_merged_layouts({{5e6}, {1e6}}), 2);
}

}  // namespace
}  // namespace driftless
