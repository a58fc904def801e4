#include <gtest/gtest.h>

#include <random>

#include "unit/repair/test_shard.h"

namespace driftless {
namespace {

class UpgradeTest : public testing::Test {
 protected:
  void SetUp() override {
    shard.load_passages(5000);
    shard.set_spaces(old_model, new_model);
  }

  bool is_searchable(size_t index, const ModelBundlePointer& model) {
    return shard.get_node(index).replica->acquire_snapshot(model->get_space()).has_value();
  }

  bool wait_for_single_space() {
    return wait_until([&] { return shard.get_node(1).replica->get_report().spaces_size() == 1; });
  }

  const ModelBundlePointer old_model = get_default_model();
  const ModelBundlePointer new_model = create_seeded_model(2);
  TestShard shard{2};
};

TEST_F(UpgradeTest, builds_the_new_space_under_writes_while_the_old_one_serves) {
  std::mt19937 random(1);
  ASSERT_TRUE(wait_until([&] {
    shard.write({{fmt::format("passage-{}", random() % 6000), fmt::format("edit {}", random())},
                 {fmt::format("passage-{}", random() % 6000), std::nullopt}});
    EXPECT_TRUE(is_searchable(0, old_model) && is_searchable(1, old_model));
    return is_searchable(0, new_model) && is_searchable(1, new_model);
  }));
  shard.set_spaces(new_model);
  ASSERT_TRUE(wait_for_single_space());
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_FALSE(is_searchable(index, old_model));
    EXPECT_TRUE(shard.wait_until_exact(index, new_model));
    EXPECT_TRUE(shard.get_node(index).process.list_incidents().empty());
  }
}

TEST_F(UpgradeTest, resumes_after_restarts) {
  ASSERT_TRUE(wait_until([&] { return shard.get_node(1).replica->get_report().spaces_size() == 2; }));
  shard.reopen_replica(0);
  shard.reopen_replica(1);
  EXPECT_TRUE(shard.wait_until_exact(0, new_model));
  EXPECT_TRUE(shard.wait_until_exact(1, new_model));
}

TEST_F(UpgradeTest, can_be_aborted_and_started_again) {
  ASSERT_TRUE(wait_until([&] { return shard.get_node(1).replica->get_report().spaces_size() == 2; }));
  shard.set_spaces(old_model);
  ASSERT_TRUE(wait_for_single_space());
  shard.write({{"passage-1", "edited while the upgrade was aborted"}});
  EXPECT_TRUE(shard.wait_until_exact(1, old_model));
  shard.set_spaces(old_model, new_model);
  EXPECT_TRUE(shard.wait_until_exact(0, new_model));
  EXPECT_TRUE(shard.wait_until_exact(1, new_model));
}

}  // namespace
}  // namespace driftless
