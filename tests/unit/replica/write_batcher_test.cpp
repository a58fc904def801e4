#include "replica/io/write_batcher.h"

#include <gmock/gmock.h>

#include <array>
#include <future>
#include <map>

#include "common/concurrency/blocking.h"

namespace driftless {
namespace {

using testing::ElementsAre;

constexpr std::chrono::hours kUnreachableDelay{1};

class BatcherFixture {
 public:
  explicit BatcherFixture(Duration max_delay, Duration min_arrival_gap = {})
      : batcher_(loop_, pool_, {max_delay, min_arrival_gap}) {}
  ~BatcherFixture() {
    loop_.stop();
    pool_.stop();
  }

  // Unless is_proposed, the write waits for an earlier ticket.
  void submit_write(int write_id, bool is_proposed = true) {
    run_on_loop(loop_, [&] {
      batcher_.submit_write([this, write_id, is_proposed]() -> Callback<void()> {
        return [this, write_id, is_proposed] {
          started_ids_.push_back(write_id);
          if (is_proposed) {
            replies_[write_id] = batcher_.track_proposal([this](const WriteOutcome&) { ++reply_count_; });
          }
        };
      });
    });
    drain_tasks();
  }

  void finish_write(int write_id) {
    run_on_loop(loop_, [&] { replies_.at(write_id)(AppliedWrite()); });
    drain_tasks();
  }

  std::vector<int> take_started_ids() {
    std::vector<int> ids;
    run_on_loop(loop_, [&] { ids.swap(started_ids_); });
    return ids;
  }

  void wait_for_timers(Duration delay) {
    std::promise<void> expired;
    loop_.post_after(delay, [&] { expired.set_value(); });
    expired.get_future().wait();
    drain_tasks();
  }

  int get_reply_count() const { return reply_count_; }

 private:
  void drain_tasks() {
    pool_.run_task([] {});
    run_on_loop(loop_, [] {});
  }

  EventLoop loop_{"loop"};
  ThreadPool pool_{"check", 1};
  WriteBatcher batcher_;
  std::vector<int> started_ids_;
  std::map<int, WriteCallback> replies_;
  int reply_count_ = 0;
};

TEST(WriteBatcher, never_delays_the_writes_of_two_sequential_clients) {
  BatcherFixture fixture(kUnreachableDelay);
  fixture.submit_write(0);
  for (int write_id = 1; write_id < 10; ++write_id) {
    fixture.take_started_ids();
    fixture.submit_write(write_id);
    EXPECT_THAT(fixture.take_started_ids(), ElementsAre(write_id));
    fixture.finish_write(write_id - 1);
  }
  EXPECT_EQ(fixture.get_reply_count(), 9);
}

TEST(WriteBatcher, starts_queued_writes_together_after_the_last_reply) {
  BatcherFixture fixture(kUnreachableDelay);
  for (const int write_id : {0, 1, 2, 3}) {
    fixture.submit_write(write_id);
  }
  fixture.finish_write(0);
  fixture.submit_write(4);
  EXPECT_THAT(fixture.take_started_ids(), ElementsAre(0, 1));
  fixture.finish_write(1);
  EXPECT_THAT(fixture.take_started_ids(), ElementsAre(2, 3, 4));
}

TEST(WriteBatcher, starts_the_next_batch_only_after_a_gap_in_the_arrivals) {
  for (const Duration gap : std::array<Duration, 2>{std::chrono::milliseconds(50), kUnreachableDelay}) {
    BatcherFixture fixture(kUnreachableDelay, gap);
    for (const int write_id : {0, 1, 2}) {
      fixture.submit_write(write_id);
    }
    fixture.finish_write(0);
    fixture.finish_write(1);
    fixture.wait_for_timers(std::chrono::milliseconds(60));
    EXPECT_EQ(fixture.take_started_ids().size(), gap == kUnreachableDelay ? 2 : 3);
  }
}

TEST(WriteBatcher, starts_a_write_whose_ticket_earlier_writes_wait_for) {
  BatcherFixture fixture(kUnreachableDelay);
  fixture.submit_write(1, /*is_proposed=*/false);
  fixture.submit_write(2, /*is_proposed=*/false);
  fixture.submit_write(0);
  EXPECT_THAT(fixture.take_started_ids(), ElementsAre(1, 2, 0));
}

TEST(WriteBatcher, waits_only_once_for_writes_that_get_no_reply) {
  constexpr std::chrono::milliseconds kMaxDelay{1};
  BatcherFixture fixture(kMaxDelay);
  for (const int write_id : {0, 1, 2}) {
    fixture.submit_write(write_id);
  }
  fixture.wait_for_timers(kMaxDelay);
  EXPECT_THAT(fixture.take_started_ids(), ElementsAre(0, 1, 2));
  // The late replies belong to an earlier batch, and must not change the count of this one.
  for (const int write_id : {0, 1, 2}) {
    fixture.finish_write(write_id);
  }
  fixture.submit_write(3);
  EXPECT_THAT(fixture.take_started_ids(), ElementsAre(3));
}

}  // namespace
}  // namespace driftless
