#include "node/write_window.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWindowWriteBytes = size_t{128} << 10;

// One primary, whose slowest replica applies the admitted writes in order.
class WriteWindowTest : public testing::Test {
 protected:
  struct AdmittedWrite {
    ShardId shard{};
    TicketNumber ticket{};
    TimePoint start_time;
  };

  void request_ticket(uint32_t shard, bool is_throttled = false, size_t size_bytes = kWindowWriteBytes) {
    window.add_request(
        {.shard = ShardId{shard},
         .size_bytes = size_bytes,
         .deadline = now + 10s,
         .hold_duration = 250ms,
         .is_throttled = is_throttled,
         .on_decided = [this, shard](const Status& status) -> std::optional<TicketNumber> {
           if (!status) {
             refusals.push_back(status.error().code);
             return std::nullopt;
           }
           return unsent.emplace_back(ShardId{shard}, TicketNumber{++ticket_count}, now).ticket;
         }});
  }

  void advance_time(Duration duration) {
    now += duration;
    window.decide_requests(now);
    for (const AdmittedWrite& write : std::exchange(unsent, {})) {
      window.start_write(write.shard, write.ticket, kWindowWriteBytes, now);
      unfinished.push_back(write);
    }
  }

  // Returns its latency.
  Duration finish_oldest_write() {
    const AdmittedWrite write = unfinished.front();
    unfinished.pop_front();
    window.finish_write(write.shard, write.ticket, true, now);
    return now - write.start_time;
  }

  // Keeps 64 requests waiting. Returns the number of finished writes, and the latency of the last.
  std::pair<size_t, Duration> run_load(Duration duration, Duration write_cost, bool is_throttled = false) {
    std::pair<size_t, Duration> result;
    for (const TimePoint end_time = now + duration; now < end_time; advance_time(write_cost)) {
      while (window.get_waiting_bytes() < 64 * kWindowWriteBytes) {
        request_ticket(is_throttled ? 0 : ++request_count % 48, is_throttled);
      }
      if (!unfinished.empty() && unfinished.front().start_time < now) {
        result = {result.first + 1, finish_oldest_write()};
        advance_time(0s);
      }
    }
    return result;
  }

  WriteWindow window;
  TimePoint now{1h};
  uint64_t ticket_count = 0;
  uint32_t request_count = 0;
  std::vector<AdmittedWrite> unsent;
  std::deque<AdmittedWrite> unfinished;
  std::vector<ErrorCode> refusals;
};

TEST_F(WriteWindowTest, keeps_the_replicas_busy_and_the_latency_bounded_at_any_speed) {
  for (const Duration write_cost : {4ms, 50ms, 10ms}) {
    const auto [write_count, latency] = run_load(60s, write_cost);
    EXPECT_GE(write_count + 2, 60s / write_cost);
    EXPECT_LT(latency, 2s);
  }
}

TEST_F(WriteWindowTest, serves_other_shards_beside_one_without_a_majority) {
  for (int count = 0; count < 100; ++count) {
    request_ticket(0);
  }
  request_ticket(1);
  advance_time(0s);
  const size_t stuck_count = unfinished.size();
  EXPECT_EQ(stuck_count, WriteWindow::kMinWindowBytes / kWindowWriteBytes);
  advance_time(WriteWindow::kOverdueAge);
  ASSERT_EQ(unfinished.size(), stuck_count + 1);
  EXPECT_EQ(unfinished.back().shard, ShardId{1});
  advance_time(6s);
  EXPECT_EQ(refusals, std::vector(100 - stuck_count, ErrorCode::kUnavailable));
}

TEST_F(WriteWindowTest, refuses_a_request_before_its_deadline) {
  run_load(20s, 500ms);
  ASSERT_FALSE(refusals.empty());
  EXPECT_EQ(refusals.front(), ErrorCode::kOverloaded);
}

TEST_F(WriteWindowTest, releases_the_tickets_whose_writes_do_not_arrive) {
  for (int count = 0; count < 20; ++count) {
    request_ticket(0);
  }
  window.decide_requests(now);
  EXPECT_NE(window.get_waiting_bytes(), 0);
  window.decide_requests(now + 250ms);
  EXPECT_EQ(window.get_waiting_bytes(), 0);
}

TEST_F(WriteWindowTest, gives_the_largest_write_its_shard_alone_and_in_its_turn) {
  request_ticket(0);
  request_ticket(0, /*is_throttled=*/false, WriteWindow::kMaxShardBytes);
  request_ticket(0);
  advance_time(0s);
  EXPECT_EQ(window.get_waiting_bytes(), WriteWindow::kMaxShardBytes + kWindowWriteBytes);
  finish_oldest_write();
  window.decide_requests(now);
  EXPECT_EQ(window.get_waiting_bytes(), kWindowWriteBytes);
}

TEST_F(WriteWindowTest, leaves_two_thirds_of_the_time_to_a_split) {
  EXPECT_NEAR(run_load(3s, 10ms, /*is_throttled=*/true).first, 100, 2);
}

TEST_F(WriteWindowTest, slows_down_as_the_disk_fills_but_never_stops) {
  window.set_free_bytes(uint64_t{64} << 20);
  EXPECT_LE(run_load(10s, 1ms).first * kWindowWriteBytes, size_t{22} << 20);
  window.set_free_bytes(0);
  EXPECT_GE(run_load(10s, 1ms).first, 9);
}

}  // namespace
}  // namespace driftless
