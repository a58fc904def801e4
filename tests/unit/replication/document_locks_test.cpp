#include "replication/document_locks.h"

#include <gtest/gtest.h>

#include <map>

namespace driftless {
namespace {

using Change = proto::DocumentLockChange;

class DocumentLocksTest : public testing::Test {
 protected:
  std::optional<proto::FencingToken> apply_change(Change::Kind kind, uint64_t owner,
                                                  std::initializer_list<uint64_t> id_hashes = {}) {
    Change change;
    change.set_kind(kind);
    change.set_owner(owner);
    change.mutable_id_hashes()->Add(id_hashes.begin(), id_hashes.end());
    change.set_time_ms(time_ms_);
    change.set_is_abandoned(is_abandoned_);
    change.set_revokes_by_owner(revokes_by_owner_);
    if (replaced_fields_) {
      *change.mutable_replaced_fields() = *replaced_fields_;
    }
    point_.position = point_.position + 1;
    return apply_lock_change(table_, change, point_);
  }

  proto::DocumentLockTable table_;
  LogPoint point_{Epoch{1}, LogPosition{}};
  int64_t time_ms_ = 1'000'000;
  bool revokes_by_owner_ = true;
  bool is_abandoned_ = false;
  std::optional<proto::ReplacedFields> replaced_fields_;
};

TEST_F(DocumentLocksTest, grants_overlapping_locks_in_the_order_of_their_requests) {
  EXPECT_TRUE(apply_change(Change::REQUEST, 1, {10, 20}));
  EXPECT_TRUE(apply_change(Change::REQUEST, 2, {30}));
  EXPECT_FALSE(apply_change(Change::REQUEST, 3));
  EXPECT_FALSE(apply_change(Change::REQUEST, 4, {40}));
  apply_change(Change::RELEASE, 1);
  EXPECT_FALSE(apply_change(Change::REQUEST, 3));
  apply_change(Change::RELEASE, 2);
  EXPECT_FALSE(apply_change(Change::REQUEST, 4, {40}));
  EXPECT_TRUE(apply_change(Change::REQUEST, 3));
  apply_change(Change::RELEASE, 3);
  EXPECT_TRUE(apply_change(Change::REQUEST, 4, {40}));
  EXPECT_EQ(table_.min_token(), 0);
}

TEST_F(DocumentLocksTest, revokes_only_the_tokens_that_were_not_renewed) {
  ASSERT_TRUE(apply_change(Change::REQUEST, 1, {10}));
  const proto::FencingToken paused = apply_change(Change::REQUEST, 2, {20}).value();
  time_ms_ += kContendedLockTimeout.count();
  const proto::FencingToken renewed = apply_change(Change::RENEW, 1).value();
  EXPECT_FALSE(apply_change(Change::REQUEST, 3, {20}));
  ++time_ms_;
  const proto::FencingToken successor = apply_change(Change::REQUEST, 3, {20}).value();
  EXPECT_FALSE(apply_change(Change::RENEW, 2));

  proto::DocumentLockTable other_shard;
  EXPECT_TRUE(apply_fencing_token(other_shard, paused));
  EXPECT_TRUE(apply_fencing_token(other_shard, successor));
  EXPECT_EQ(apply_fencing_token(other_shard, paused).error().code, ErrorCode::kPreconditionFailed);
  EXPECT_TRUE(apply_fencing_token(other_shard, renewed));
}

TEST_F(DocumentLocksTest, only_an_entry_of_an_earlier_release_revokes_the_old_token_of_a_renewed_lock) {
  for (const bool revokes_by_owner : {false, true}) {
    revokes_by_owner_ = revokes_by_owner;
    table_.Clear();
    const proto::FencingToken old_token = apply_change(Change::REQUEST, 1, {10}).value();
    ASSERT_TRUE(apply_change(Change::REQUEST, 2, {20}));
    time_ms_ += kContendedLockTimeout.count() + 1;
    ASSERT_TRUE(apply_change(Change::RENEW, 1));
    proto::DocumentLockTable other_shard;
    ASSERT_TRUE(apply_fencing_token(other_shard, apply_change(Change::REQUEST, 3, {20}).value()));
    EXPECT_EQ(apply_fencing_token(other_shard, old_token).has_value(), revokes_by_owner);

    time_ms_ += kContendedLockTimeout.count() + 1;
    const proto::FencingToken stale_exemption = apply_change(Change::RENEW, 3).value();
    ASSERT_TRUE(apply_fencing_token(other_shard, apply_change(Change::REQUEST, 4, {10}).value()));
    EXPECT_TRUE(apply_fencing_token(other_shard, stale_exemption));
    EXPECT_FALSE(apply_fencing_token(other_shard, old_token));
  }
}

TEST_F(DocumentLocksTest, reports_the_fields_that_an_owner_may_have_copied_since_a_position) {
  const auto make_fields = [](std::initializer_list<uint64_t> hashes) {
    proto::ReplacedFields fields;
    fields.mutable_hashes()->Add(hashes.begin(), hashes.end());
    return fields;
  };
  const auto run_write = [&](std::initializer_list<uint64_t> replaced_hashes) {
    replaced_fields_ = make_fields(replaced_hashes);
    apply_change(Change::REQUEST, 1, {10});
    EXPECT_TRUE(may_have_copied_fields(table_, make_fields({9}), point_.position));
    apply_change(Change::RELEASE, 1);
    return point_.position;
  };
  const LogPosition first_end = run_write({5});
  run_write({6, 7});
  const LogPosition last_end = run_write({7, 8});
  EXPECT_TRUE(may_have_copied_fields(table_, make_fields({7}), LogPosition{}));
  EXPECT_FALSE(may_have_copied_fields(table_, make_fields({7}), first_end));
  EXPECT_TRUE(may_have_copied_fields(table_, make_fields({6}), first_end));
  EXPECT_TRUE(may_have_copied_fields(table_, make_fields({7, 8}), first_end));
  EXPECT_FALSE(may_have_copied_fields(table_, make_fields({6}), last_end));
}

TEST_F(DocumentLocksTest, completes_writes_although_most_clients_give_up) {
  // A request arrives in each step, needs the lock for 10 steps, and is abandoned after 30.
  constexpr uint64_t kStepCount = 1000;
  std::map<uint64_t, int> held_step_counts;  // By owner, which is the step of its arrival.
  uint64_t completed_count = 0;
  for (uint64_t step = 1; step <= kStepCount; ++step) {
    held_step_counts[step] = 0;
    std::erase_if(held_step_counts, [&](const auto& request) {
      const uint64_t owner = request.first;
      const bool is_held = apply_change(Change::REQUEST, owner, {10}).has_value();
      EXPECT_TRUE(is_held || request.second == 0);
      held_step_counts.at(owner) += is_held ? 1 : 0;
      is_abandoned_ = request.second < 10;
      if (is_abandoned_ && step < owner + 30) {
        return false;
      }
      completed_count += is_abandoned_ ? 0 : 1;
      apply_change(Change::RELEASE, owner);
      return true;
    });
  }
  EXPECT_GE(completed_count, kStepCount / 20);
}

TEST_F(DocumentLocksTest, restarts_the_timeouts_on_the_clock_of_a_new_primary) {
  for (const int64_t clock_offset_ms : {3'600'000, -7'200'000}) {
    ASSERT_TRUE(apply_change(Change::REQUEST, 1, {10}));
    point_.epoch = Epoch{to_underlying(point_.epoch) + 1};
    time_ms_ += clock_offset_ms;
    EXPECT_FALSE(apply_change(Change::REQUEST, 2, {10}));
    time_ms_ += kContendedLockTimeout.count() + 1;
    EXPECT_TRUE(apply_change(Change::REQUEST, 2, {10}));
    apply_change(Change::RELEASE, 2);
  }
}

TEST_F(DocumentLocksTest, removes_an_abandoned_lock_that_nobody_waits_for) {
  ASSERT_TRUE(apply_change(Change::REQUEST, 1, {10}));
  time_ms_ += kIdleLockTimeout.count() + 1;
  ASSERT_TRUE(apply_change(Change::REQUEST, 2, {20}));
  EXPECT_EQ(table_.locks_size(), 1);
}

}  // namespace
}  // namespace driftless
