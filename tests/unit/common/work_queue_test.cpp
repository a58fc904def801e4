#include "common/concurrency/work_queue.h"

#include <gtest/gtest.h>

#include <latch>

#include "common/concurrency/token_bucket.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

TEST(WorkQueueTest, runs_a_new_flow_before_the_backlog_of_another) {
  constexpr int kBacklogCount = 100;
  constexpr int kOtherTask = -1;
  std::vector<int> order;
  std::latch first_started(1);
  std::latch all_submitted(1);
  std::latch all_finished(kBacklogCount + 1);
  WorkQueue queue("test", 1);
  const auto submit_task = [&](int task_index, FlowId flow) {
    queue.submit(
        [&, task_index] {
          if (task_index == 0) {
            first_started.count_down();
            all_submitted.wait();
          }
          order.push_back(task_index);
          all_finished.count_down();
        },
        flow);
  };
  for (int index = 0; index < kBacklogCount; ++index) {
    submit_task(index, FlowId{1});
  }
  first_started.wait();
  submit_task(kOtherTask, FlowId{2});
  all_submitted.count_down();
  all_finished.wait();

  EXPECT_EQ(order[1], kOtherTask);
  std::erase(order, kOtherTask);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST(WorkQueueTest, destroys_a_task_that_is_submitted_after_the_stop) {
  WorkQueue queue("test", 1);
  queue.stop();
  const auto resource = std::make_shared<int>();
  queue.submit([resource] { FAIL(); });
  EXPECT_EQ(resource.use_count(), 1);
}

TEST(TokenBucketTest, keeps_a_reserve_pays_debts_and_overflows) {
  const TimePoint start_time = Clock::now();
  TokenBucket bucket(10);
  bucket.refill(start_time, 4);
  EXPECT_FALSE(bucket.try_spend_tokens(6, /*reserved_count=*/5));
  EXPECT_TRUE(bucket.try_spend_tokens(5, /*reserved_count=*/5));
  bucket.spend_tokens(8);
  bucket.refill(start_time + 1s, 4);
  EXPECT_EQ(bucket.get_token_count(), 1);
  bucket.refill(start_time + 1h, 4);
  EXPECT_EQ(bucket.get_token_count(), 10);
}

}  // namespace
}  // namespace driftless
