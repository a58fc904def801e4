#include <gtest/gtest.h>

#include <future>
#include <thread>
#include <vector>

#include "common/concurrency/event_loop.h"

namespace driftless {
namespace {

TEST(EventLoopOrder, a_later_task_of_another_thread_does_not_overtake_one_that_the_loop_has_posted) {
  EventLoop loop("test");
  std::vector<int> order;
  std::promise<void> finished;
  const auto record_task = [&](int number) {
    order.push_back(number);
    if (order.size() == 2) {
      finished.set_value();
    }
  };
  loop.post([&] {
    loop.post([&] { record_task(1); });
    std::thread([&] { loop.post([&] { record_task(2); }); }).join();
  });
  finished.get_future().wait();
  loop.stop();
  EXPECT_EQ(order, (std::vector{1, 2}));
}

}  // namespace
}  // namespace driftless
