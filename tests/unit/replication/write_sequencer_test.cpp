#include "replication/write_sequencer.h"

#include <gmock/gmock.h>

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kStartTime{};
constexpr TimePoint kExpiryTime = kStartTime + std::chrono::seconds(1);

class WriteSequencerTest : public testing::Test {
 protected:
  void finish_write(TicketNumber number) {
    sequencer.set_action(number, [this, number] { logged.push_back(number); });
  }

  WriteSequencer sequencer{TicketNumber{70}};
  const TicketNumber first = sequencer.issue_ticket(kExpiryTime);
  const TicketNumber second = sequencer.issue_ticket(kExpiryTime);
  std::vector<TicketNumber> logged;
};

TEST_F(WriteSequencerTest, logs_in_ticket_order_however_long_a_check_takes) {
  ASSERT_TRUE(sequencer.claim_ticket(second));
  ASSERT_TRUE(sequencer.claim_ticket(first));
  finish_write(second);
  EXPECT_EQ(sequencer.run_ready_actions(TimePoint::max()), std::nullopt);
  EXPECT_THAT(logged, IsEmpty());
  finish_write(first);
  sequencer.run_ready_actions(TimePoint::max());
  EXPECT_THAT(logged, ElementsAre(first, second));
}

TEST_F(WriteSequencerTest, refuses_a_ticket_after_its_claim_deadline) {
  const TicketNumber number = sequencer.issue_ticket(kExpiryTime, kStartTime + kTicketLifetime);
  EXPECT_FALSE(sequencer.claim_ticket(number, kStartTime + kTicketLifetime));
  EXPECT_TRUE(sequencer.claim_ticket(number, kExpiryTime));
}

TEST_F(WriteSequencerTest, revokes_an_expired_ticket_that_a_later_write_waits_for) {
  ASSERT_TRUE(sequencer.claim_ticket(second));
  finish_write(second);
  EXPECT_EQ(sequencer.run_ready_actions(kStartTime), kExpiryTime);
  EXPECT_THAT(logged, IsEmpty());
  sequencer.run_ready_actions(kExpiryTime);
  EXPECT_THAT(logged, ElementsAre(second));
  EXPECT_FALSE(sequencer.claim_ticket(first));
}

TEST_F(WriteSequencerTest, keeps_an_expired_ticket_that_delays_no_write) {
  sequencer.run_ready_actions(kExpiryTime);
  EXPECT_TRUE(sequencer.claim_ticket(first));
  EXPECT_FALSE(sequencer.claim_ticket(first));
}

TEST_F(WriteSequencerTest, limits_the_number_of_abandoned_tickets) {
  for (size_t count = 1; count < WriteSequencer::kMaxIdleTicketCount; ++count) {
    sequencer.issue_ticket(kExpiryTime);
  }
  sequencer.run_ready_actions(kExpiryTime);
  EXPECT_FALSE(sequencer.claim_ticket(first));
  EXPECT_TRUE(sequencer.claim_ticket(second));
}

}  // namespace
}  // namespace driftless
