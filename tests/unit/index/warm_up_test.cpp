#include <gtest/gtest.h>

#include "unit/index/cell_corpus.h"

namespace driftless {
namespace {

constexpr size_t kRowCount = 3000;

class WarmUpTest : public testing::Test {
 protected:
  WarmUpTest() { index.set_scorer(corpus.get_scorer()); }

  void restore_rows(size_t row_count) {
    for (size_t row = 0; row < row_count; ++row) {
      index.erase(std::to_string(row));
    }
    for (size_t row = 0; row < row_count; ++row) {
      index.set_missing_row_count(row_count - row);
      index.run_maintenance_step();
      vectors[row] = corpus.generate_passage();
      index.put({std::to_string(row), {.version = row + 1}, vectors[row]});
    }
    index.set_missing_row_count(0);
    index.publish();
  }

  void finish_warm_up() {
    while (index.get_warm_up_progress() < 1) {
      const double progress = index.get_warm_up_progress();
      ASSERT_TRUE(index.run_maintenance_step());
      ASSERT_GE(index.get_warm_up_progress(), progress);
    }
  }

  CellCorpus corpus{CellDistribution::kClustered, 8, 1};
  std::vector<EncodedVector> vectors{kRowCount};
  ShardIndex index{SpaceId{1},
                   {.segment_capacity = 256, .cells = {.flush_row_count = 16, .min_warmed_row_count = 1000}}};
};

TEST_F(WarmUpTest, builds_the_layouts_after_each_restore_without_a_search) {
  for (const size_t row_count : {kRowCount, kRowCount, kRowCount / 2, kRowCount / 20}) {
    restore_rows(row_count);
    EXPECT_LT(index.get_warm_up_progress(), 1);
    finish_warm_up();
    EXPECT_EQ(index.get_snapshot()->get_row_count(), kRowCount);
    EXPECT_EQ(index.get_snapshot()->count_rows_without_layout(), 0);
  }
}

TEST_F(WarmUpTest, a_small_index_needs_none) {
  restore_rows(900);
  EXPECT_EQ(index.get_warm_up_progress(), 1);
}

TEST_F(WarmUpTest, a_repair_of_at_most_one_row_in_10000_needs_none) {
  vectors.resize(30'000);
  restore_rows(vectors.size());
  finish_warm_up();
  restore_rows(2);
  EXPECT_EQ(index.get_warm_up_progress(), 1);
  restore_rows(20);
  EXPECT_LT(index.get_warm_up_progress(), 1);
}

TEST(ExhaustiveWarmUpTest, ends_with_the_restore) {
  ShardIndex index(SpaceId{1});
  index.set_missing_row_count(1);
  index.put({"a", {.version = 1}, kZeroVector});
  EXPECT_LT(index.get_warm_up_progress(), 1);
  index.set_missing_row_count(0);
  EXPECT_EQ(index.get_warm_up_progress(), 1);
}

}  // namespace
}  // namespace driftless
