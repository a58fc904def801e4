#include <gtest/gtest.h>

#include "common/metrics.h"
#include "repair/scrub/source_tree.h"
#include "unit/repair/test_shard.h"

namespace driftless {
namespace {

constexpr uint32_t kTopLevel = SourceTree::kLevelCount - 1;

PassageRecord make_record(Version version) {
  return {.version = version, .id = std::to_string(version), .text_hash = version};
}

AppliedEntry make_edit(uint64_t position, Version previous, Version current) {
  return {.position = LogPosition{position}, .changes = {{make_record(previous), make_record(current)}}};
}

SourceTree::LeafSums sum_record(Version version) {
  SourceTree::LeafSums sums;
  sums.add_record(make_record(version));
  return sums;
}

TEST(SourceTree, updated_tree_equals_one_built_from_the_final_records) {
  SourceTree updated(LogPosition{5});
  updated.apply(make_edit(6, 1, 9000));
  updated.add_initial_records(sum_record(1));
  updated.add_initial_records(sum_record(2));
  SourceTree built(LogPosition{6});
  built.add_initial_records(sum_record(2));
  EXPECT_NE(updated.get_hashes(LogPosition{6}, kTopLevel, 0), built.get_hashes(LogPosition{6}, kTopLevel, 0));
  built.add_initial_records(sum_record(9000));
  for (uint32_t level = 0; level <= kTopLevel; ++level) {
    EXPECT_EQ(updated.get_hashes(LogPosition{6}, level, 0), built.get_hashes(LogPosition{6}, level, 0));
  }
}

TEST(SourceTree, reproduces_recent_positions_only) {
  SourceTree tree(LogPosition{5});
  tree.add_initial_records(sum_record(1));
  const auto initial_hashes = tree.get_hashes(LogPosition{5}, 1, 0);
  tree.apply(make_edit(6, 1, 2));
  EXPECT_EQ(tree.get_hashes(LogPosition{5}, 1, 0), initial_hashes);
  EXPECT_NE(tree.get_hashes(LogPosition{6}, 1, 0), initial_hashes);
  EXPECT_FALSE(tree.get_hashes(LogPosition{7}, 1, 0));
  for (Version version = 2; version < 2 + SourceTree::kMaxJournalLength; ++version) {
    tree.apply(make_edit(version + 5, version, version + 1));
  }
  EXPECT_FALSE(tree.get_hashes(LogPosition{5}, 1, 0));
}

TEST(AntiEntropy, copies_vectors_from_a_verified_replica) {
  TestShard shard(2);
  shard.load_passages(3000);
  ASSERT_TRUE(shard.inject_fault(R"("kind": "partial_upgrade", "stored_fraction": 1)", 1));
  const proto::DriftIncident incident = shard.wait_for_repair(0, 1);
  EXPECT_EQ(incident.copied_vector_count(), 3000);
  EXPECT_EQ(incident.reembedded_vector_count(), 0);
}

TEST(AntiEntropy, a_replica_under_repair_donates_only_the_vectors_that_it_has_checked) {
  TestShard shard(2);
  shard.load_passages(3000);
  shard.set_may_repair(false);
  const uint64_t damaged_count =
      shard.inject_fault(R"("kind": "partial_upgrade", "stored_fraction": 0.5)", 0)->reembedded_count();
  ASSERT_TRUE(shard.inject_fault(R"("kind": "partial_upgrade", "stored_fraction": 1)", 1));
  ASSERT_TRUE(wait_until([&] { return shard.count_donated_vectors(0) > 0; }));
  shard.get_node(1).replica->set_role(
      {.peer_addresses = {shard.get_node(0).process.get_address()}, .member_index = 1});
  const proto::DriftIncident incident = shard.wait_for_repair(0, 1);
  EXPECT_EQ(incident.reembedded_vector_count(), damaged_count);
  EXPECT_EQ(incident.copied_vector_count(), 3000 - damaged_count);
  shard.set_may_repair(true);
  EXPECT_EQ(shard.wait_for_repair(0, 0).copied_vector_count(), damaged_count);
}

TEST(AntiEntropy, reembeds_a_vector_that_the_donor_has_wrong) {
  TestShard shard(2);
  shard.load_passages(100);
  const StoredVector wrong_vector{7, get_default_model()->get_space(), {}};
  ASSERT_TRUE(shard.get_node(0).store->write_vectors(wrong_vector.measured_space, {&wrong_vector, 1}));
  ASSERT_TRUE(shard.inject_fault(R"("kind": "partial_upgrade", "stored_fraction": 1)", 1));
  const proto::DriftIncident incident = shard.wait_for_repair(0, 1);
  EXPECT_EQ(incident.copied_vector_count(), 99);
  EXPECT_EQ(incident.reembedded_vector_count(), 1);
}

TEST(AntiEntropy, only_the_replica_that_missed_a_delete_is_rebuilt) {
  TestShard shard(3, std::chrono::milliseconds(10));
  shard.load_passages(3000);
  const prometheus::Counter& equal_comparisons = get_counter("source_comparisons_total", "");
  const double initial_count = equal_comparisons.Value();
  size_t edit_count = 0;
  ASSERT_TRUE(wait_until([&] {
    shard.write({{fmt::format("passage-{}", ++edit_count % 1000), "edited"}});
    return equal_comparisons.Value() >= initial_count + 6;
  }));
  EXPECT_FALSE(shard.get_node(2).is_source_damaged);

  shard.log_divergent_batches(shard.make_batch({{"passage-2500", std::nullopt}}), 2,
                              shard.make_batch({{"unknown", std::nullopt}}));
  EXPECT_TRUE(wait_until([&] { return shard.get_node(2).is_source_damaged.load(); }));
  EXPECT_FALSE(shard.get_node(0).is_source_damaged);
  EXPECT_FALSE(shard.get_node(1).is_source_damaged);
}

// The tree takes some ranges from the restore, and the edited ones from the store as it was at the start.
TEST(AntiEntropy, a_replica_that_is_edited_during_its_restore_agrees_with_its_peers) {
  constexpr size_t kPassageCount = 20'000;
  TestShard shard(3, std::chrono::milliseconds(10));
  shard.load_passages(kPassageCount);
  TestNode& node = shard.get_node(2);
  for (size_t restart = 0; restart < 4; ++restart) {
    shard.reopen_replica(2);
    node.comparison = ComparisonResult::kInconclusive;
    for (size_t edit = 0; edit < 4 * restart; ++edit) {
      shard.write({{fmt::format("passage-{}", (edit * 7919 + restart) % kPassageCount), "edited"}});
    }
    ASSERT_TRUE(wait_until([&] { return node.comparison != ComparisonResult::kInconclusive; }));
    EXPECT_EQ(node.comparison, ComparisonResult::kConfirmed);
    ASSERT_FALSE(node.is_source_damaged);
  }
}

TEST(AntiEntropy, replicas_of_another_epoch_have_no_vote) {
  TestShard shard(3, std::chrono::milliseconds(10));
  shard.load_passages(100);
  TestNode& node = shard.get_node(2);
  ASSERT_TRUE(wait_until([&] { return node.comparison == ComparisonResult::kConfirmed; }));
  node.replica->set_role(
      {.peer_addresses = {shard.get_node(0).process.get_address(), shard.get_node(1).process.get_address()},
       .member_index = 2,
       .serving_epoch = Epoch{2},
       .majority = 2});
  ASSERT_TRUE(wait_until([&] { return node.comparison == ComparisonResult::kInconclusive; }));
  shard.log_divergent_batches(shard.make_batch({{"passage-50", std::nullopt}}), 2,
                              shard.make_batch({{"unknown", std::nullopt}}));
  for (int comparison_count = 0; comparison_count < 3; ++comparison_count) {
    node.comparison = ComparisonResult::kConfirmed;
    ASSERT_TRUE(wait_until([&] { return node.comparison != ComparisonResult::kConfirmed; }));
    EXPECT_EQ(node.comparison, ComparisonResult::kInconclusive);
  }
}

}  // namespace
}  // namespace driftless
