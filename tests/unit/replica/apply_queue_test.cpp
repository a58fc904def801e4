#include "replica/io/apply_queue.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <atomic>
#include <future>
#include <semaphore>
#include <thread>

namespace driftless {
namespace {

constexpr size_t kMaxQueuedCount = ApplyQueue::kMaxQueuedTasksPerThread;
constexpr std::chrono::hours kUnreachableTimeout{1};

// A queue with one thread, whose tasks each wait for a permit.
class BlockedQueue {
 public:
  BlockedQueue(size_t queued_count, Duration stall_timeout) : queue(1, stall_timeout) {
    std::promise<void> started;
    std::future<void> has_started = started.get_future();
    queue.submit([this, started = std::move(started)]() mutable {
      started.set_value();
      permits.acquire();
    });
    has_started.wait();
    submit_tasks(queued_count);
  }
  ~BlockedQueue() { permits.release(1000); }

  void submit_tasks(size_t task_count) {
    for (size_t index = 0; index < task_count; ++index) {
      queue.submit([this] { permits.acquire(); });
    }
  }

  std::future<void> start_waiting() {
    return std::async(std::launch::async, &ApplyQueue::wait_for_capacity, &queue);
  }

  std::counting_semaphore<> permits{0};
  ApplyQueue queue;
};

bool is_ready(const std::future<void>& future) {
  return future.wait_for(std::chrono::milliseconds(20)) == std::future_status::ready;
}

TEST(ApplyQueue, admits_a_write_without_a_backlog) {
  BlockedQueue blocked(kMaxQueuedCount, kUnreachableTimeout);
  blocked.queue.wait_for_capacity();
  EXPECT_FALSE(blocked.queue.has_recent_backlog());
}

TEST(ApplyQueue, delays_a_write_until_the_backlog_ends) {
  BlockedQueue blocked(kMaxQueuedCount + 2, kUnreachableTimeout);
  std::future<void> admission = blocked.start_waiting();
  blocked.permits.release();
  EXPECT_FALSE(is_ready(admission));
  blocked.permits.release();
  admission.get();
}

TEST(ApplyQueue, admits_a_write_although_other_primaries_sustain_the_backlog) {
  BlockedQueue blocked(kMaxQueuedCount + 2, kUnreachableTimeout);
  const std::future<void> admission = blocked.start_waiting();
  while (!is_ready(admission)) {
    blocked.submit_tasks(1);
    blocked.permits.release();
  }
  blocked.submit_tasks(1);
  EXPECT_TRUE(blocked.queue.has_recent_backlog());
}

TEST(ApplyQueue, admits_a_write_while_its_threads_are_blocked) {
  BlockedQueue blocked(kMaxQueuedCount + 2, std::chrono::milliseconds(1));
  EXPECT_EQ(blocked.start_waiting().wait_for(std::chrono::minutes(1)), std::future_status::ready);
}

TEST(ApplyQueue, runs_later_tasks_beside_a_blocked_one) {
  std::promise<void> finished;
  BlockedQueue blocked(0, std::chrono::milliseconds(1));
  blocked.queue.submit([] {});
  blocked.queue.submit([&] { finished.set_value(); });
  EXPECT_EQ(finished.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
}

TEST(ApplyQueue, leaves_the_spare_thread_idle_until_the_stall_timeout) {
  const BlockedQueue blocked(1, kUnreachableTimeout);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_EQ(blocked.queue.get_started_count(), 1);
}

TEST(ApplyQueue, reports_a_task_that_computes_but_none_that_is_blocked) {
  std::atomic<bool> is_finished = false;
  BlockedQueue blocked(0, std::chrono::milliseconds(1));
  const uint64_t task_number = blocked.queue.submit([&] {
    while (!is_finished) {
    }
  });
  for (size_t report_count = 0; report_count < 2;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    for (const uint64_t number : blocked.queue.poll_computing_tasks()) {
      EXPECT_EQ(number, task_number);
      ++report_count;
    }
  }
  is_finished = true;
}

TEST(ApplyQueue, runs_below_the_priority_of_searches) {
  std::promise<int> nice_value;
  ApplyQueue queue(1);
  queue.submit([&] { nice_value.set_value(getpriority(PRIO_PROCESS, 0)); });
  EXPECT_EQ(nice_value.get_future().get(), std::min(getpriority(PRIO_PROCESS, 0) + 5, 19));
}

}  // namespace
}  // namespace driftless
