#include "replication/restore_state.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

Status apply_stage(proto::ShardState& state, proto::RestoreState::Stage stage, uint64_t restore_id,
                   uint64_t attempt_id) {
  proto::WriteBatch write;
  write.mutable_restore_change()->set_stage(stage);
  write.mutable_restore_change()->set_restore_id(restore_id);
  write.mutable_restore_change()->set_attempt_id(attempt_id);
  return apply_restore_rules(write, state);
}

TEST(RestoreState, does_not_begin_on_a_shard_with_a_passage) {
  proto::ShardState state;
  state.set_passage_count(1);
  EXPECT_FALSE(apply_stage(state, proto::RestoreState::WRITING, 1, 1));
  EXPECT_FALSE(has_unfinished_restore(state));
}

TEST(RestoreState, delayed_attempt_does_not_reopen_a_finished_restore) {
  proto::ShardState state;
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::WRITING, 1, 1));
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::FINISHED, 1, 1));
  EXPECT_FALSE(apply_stage(state, proto::RestoreState::WRITING, 1, 2));
  EXPECT_FALSE(has_unfinished_restore(state));
}

TEST(RestoreState, progress_survives_a_takeover_and_comes_only_from_the_active_attempt) {
  proto::ShardState state;
  const auto record_progress = [&](uint64_t attempt_id, uint64_t pack_count) {
    proto::WriteBatch write;
    write.mutable_restore_change()->set_attempt_id(attempt_id);
    write.mutable_restore_change()->set_restored_pack_count(pack_count);
    return apply_restore_rules(write, state);
  };
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::WRITING, 1, 1));
  EXPECT_TRUE(record_progress(1, 7));
  EXPECT_TRUE(record_progress(1, 5));
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::WRITING, 1, 2));
  EXPECT_FALSE(record_progress(1, 9));
  EXPECT_EQ(state.restore().restored_pack_count(), 7);
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::FINISHED, 1, 2));
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::WRITING, 3, 3));
  EXPECT_EQ(state.restore().restored_pack_count(), 0);
}

TEST(RestoreState, cancellation_opens_only_an_empty_shard_of_the_same_restore) {
  proto::ShardState state;
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::WRITING, 1, 1));
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::NONE, 2, 2));
  EXPECT_TRUE(has_unfinished_restore(state));
  state.set_passage_count(1);
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::NONE, 1, 1));
  EXPECT_TRUE(has_unfinished_restore(state));
  state.set_passage_count(0);
  ASSERT_TRUE(apply_stage(state, proto::RestoreState::NONE, 1, 1));
  EXPECT_FALSE(has_unfinished_restore(state));
}

}  // namespace
}  // namespace driftless
