#include "common/concurrency/loop_standby.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace driftless {
namespace {

using namespace std::chrono_literals;

std::future<std::thread::id> post_thread_query(EventLoop& loop) {
  std::packaged_task task([] { return std::this_thread::get_id(); });
  std::future<std::thread::id> result = task.get_future();
  loop.post(std::move(task));
  return result;
}

TEST(LoopStandby, runs_the_loop_only_while_a_call_is_blocked_beyond_the_timeout) {
  LoopStandby standby;
  std::latch started(1);
  std::latch unblocked(1);
  std::latch returned(1);
  EventLoop loop("test");
  const std::thread::id own_thread = post_thread_query(loop).get();
  loop.post([&] {
    standby.run_blocking_call(loop, [&] {
      started.count_down();
      unblocked.wait();
    });
    returned.count_down();
  });
  started.wait();
  std::future<std::thread::id> query = post_thread_query(loop);
  standby.replace_blocked_thread(1h);
  EXPECT_EQ(query.wait_for(20ms), std::future_status::timeout);
  standby.replace_blocked_thread(0ms);
  EXPECT_NE(query.get(), own_thread);

  unblocked.count_down();
  returned.wait();
  standby.replace_blocked_thread(0ms);
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(post_thread_query(loop).get(), own_thread);
  }
}

}  // namespace
}  // namespace driftless
