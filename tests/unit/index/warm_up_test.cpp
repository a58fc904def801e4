#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "index/scan_engine.h"
#include "unit/index/reference_index.h"

namespace driftless {
namespace {

constexpr size_t kRowCount = 3000;

class WarmUpTest : public testing::Test {
 protected:
  void restore_rows(size_t row_count) {
    for (size_t row = 0; row < row_count; ++row) {
      index.erase(std::to_string(row));
    }
    for (size_t row = 0; row < row_count; ++row) {
      index.set_missing_row_count(row_count - row);
      index.run_maintenance_step();
      vectors[row] = generate_uniform_vector(random, 19);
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

  std::mt19937_64 random{1};
  std::vector<EncodedVector> vectors{kRowCount};
  ShardIndex index{SpaceId{1},
                   {.segment_capacity = 256,
                    .min_pruned_row_count = 1000,
                    .min_layout_row_count = 16,
                    .restored_layout_row_count = 1200,
                    .cluster_row_count = 500}};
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

TEST_F(WarmUpTest, clearing_destroys_codes_and_layouts_and_never_changes_a_held_snapshot) {
  restore_rows(kRowCount);
  finish_warm_up();
  std::vector<std::string> ids(kRowCount);
  std::vector<RowValues> expected(kRowCount);
  for (size_t row = 0; row < kRowCount; ++row) {
    ids[row] = std::to_string(row);
    expected[row] = index.find(ids[row]).value();
  }
  const std::vector<std::string_view> id_views(ids.begin(), ids.end());
  IndexSnapshotPointer held_snapshot = index.get_snapshot();
  EXPECT_FALSE(index.try_clear_codes(id_views));
  EXPECT_TRUE(index.holds_row({"7", expected[7], vectors[7]}));
  held_snapshot.reset();
  ASSERT_TRUE(index.try_clear_codes(id_views));
  EXPECT_FALSE(index.holds_row({"7", expected[7], vectors[7]}));
  EXPECT_TRUE(index.get_snapshot()->get_layouts().empty());
  EXPECT_FALSE(index.restore_cleared_codes({{{"7", expected[8], vectors[8]}}}).at(0));

  // Enough deletions that the last segments are due for compaction while they have cleared codes.
  const auto is_erased = [](size_t row) { return row > 2000 && row % 3 == 0; };
  for (size_t row = 0; row < kRowCount; ++row) {
    EXPECT_TRUE(!is_erased(row) || index.erase(ids[row]));
  }
  for (size_t row = 0; row < kRowCount; ++row) {
    index.set_missing_row_count(kRowCount - row);
    index.run_maintenance_step();
    ASSERT_EQ(index.restore_cleared_codes({{{ids[row], expected[row], vectors[row]}}}).at(0),
              !is_erased(row));
  }
  index.publish();
  EXPECT_FALSE(index.has_cleared_codes());
  EXPECT_EQ(index.get_snapshot()->get_layouts().size(), 1);
  index.set_missing_row_count(0);
  finish_warm_up();
  ScanEngine engine({});
  for (size_t row = 0; row < kRowCount; row += 7) {
    const auto hits = engine.search({index.get_snapshot()}, {{.vector = vectors[row], .k = 1}}).value();
    EXPECT_EQ(hits[0][0].id == ids[row] && hits[0][0].distance == 0, !is_erased(row));
  }
}

TEST_F(WarmUpTest, a_small_index_and_a_small_repair_need_none) {
  restore_rows(900);
  EXPECT_EQ(index.get_warm_up_progress(), 1);
  restore_rows(kRowCount);
  finish_warm_up();
  restore_rows(20);
  EXPECT_EQ(index.get_warm_up_progress(), 1);
}

}  // namespace
}  // namespace driftless
