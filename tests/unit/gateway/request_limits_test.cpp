#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "gateway/gateway_context.h"
#include "gateway/limits/admission_queue.h"
#include "gateway/limits/route_limiter.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

class RequestLimitsTest : public testing::Test {
 protected:
  void TearDown() override { loop_.stop(); }

  static Task<> store_status(Task<Status> task, std::promise<Status> result) {
    result.set_value(co_await std::move(task));
  }

  std::future<Status> start_request(Task<Status> task, std::stop_token disconnect = {}) {
    std::promise<Status> result;
    std::future<Status> future = result.get_future();
    spawn_task(make_scoped_executor(loop_, {.disconnect = std::move(disconnect)}),
               store_status(std::move(task), std::move(result)));
    return future;
  }

  EventLoop loop_{"cluster"};
};

TEST_F(RequestLimitsTest, admits_small_requests_beside_one_oversized_and_waiting_ones_in_order) {
  AdmissionQueue queue(100, 1h);
  ASSERT_TRUE(start_request(queue.acquire_memory(1000)).get());
  std::future<Status> second = start_request(queue.acquire_memory(1000));
  std::future<Status> third = start_request(queue.acquire_memory(60));
  ASSERT_TRUE(start_request(queue.acquire_memory(25)).get());
  EXPECT_EQ(second.wait_for(0s), std::future_status::timeout);

  loop_.post([&] { queue.release_memory(1000); });
  EXPECT_TRUE(second.get());
  EXPECT_EQ(third.wait_for(0s), std::future_status::timeout);
  loop_.post([&] { queue.release_memory(1000); });
  EXPECT_TRUE(third.get());
}

TEST_F(RequestLimitsTest, small_requests_leave_room_for_an_older_large_request) {
  AdmissionQueue queue(100, 1h);
  ASSERT_TRUE(start_request(queue.acquire_memory(20)).get());
  ASSERT_TRUE(start_request(queue.acquire_memory(20)).get());
  std::future<Status> large = start_request(queue.acquire_memory(75));
  std::future<Status> small = start_request(queue.acquire_memory(20));
  ASSERT_EQ(small.wait_for(200ms), std::future_status::timeout);

  loop_.post([&] { queue.release_memory(20); });
  EXPECT_TRUE(large.get());
  loop_.post([&] { queue.release_memory(20); });
  EXPECT_TRUE(small.get());
}

TEST_F(RequestLimitsTest, admits_the_requests_behind_a_large_request_whose_client_disconnects) {
  AdmissionQueue queue(100, 1h);
  ASSERT_TRUE(start_request(queue.acquire_memory(40)).get());
  const std::stop_source disconnect;
  std::future<Status> first = start_request(queue.acquire_memory(75), disconnect.get_token());
  std::future<Status> second = start_request(queue.acquire_memory(40));
  ASSERT_EQ(second.wait_for(200ms), std::future_status::timeout);

  disconnect.request_stop();
  EXPECT_FALSE(first.get());
  EXPECT_TRUE(second.get());
}

TEST_F(RequestLimitsTest, only_negligible_requests_overtake_a_waiter_in_a_full_queue) {
  AdmissionQueue queue(1000, 1h);
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(start_request(queue.acquire_memory(220)).get());
  }
  std::future<Status> older = start_request(queue.acquire_memory(200));
  std::future<Status> newer = start_request(queue.acquire_memory(100));
  EXPECT_TRUE(start_request(queue.acquire_memory(3)).get());
  EXPECT_EQ(newer.wait_for(0s), std::future_status::timeout);

  loop_.post([&] { queue.release_memory(220); });
  EXPECT_TRUE(older.get());
  EXPECT_TRUE(newer.get());
}

TEST_F(RequestLimitsTest, refuses_a_request_that_waits_until_the_timeout) {
  AdmissionQueue queue(100, 1ms);
  ASSERT_TRUE(start_request(queue.acquire_memory(70)).get());
  EXPECT_EQ(start_request(queue.acquire_memory(70)).get().error().code, ErrorCode::kOverloaded);
  EXPECT_TRUE(start_request(queue.acquire_memory(30)).get());
}

TEST_F(RequestLimitsTest, ends_the_wait_of_a_disconnected_client) {
  AdmissionQueue queue(100, 1h);
  ASSERT_TRUE(start_request(queue.acquire_memory(70)).get());
  const std::stop_source disconnect;
  std::future<Status> waiting = start_request(queue.acquire_memory(70), disconnect.get_token());
  disconnect.request_stop();
  EXPECT_FALSE(waiting.get());
}

TEST_F(RequestLimitsTest, skips_the_queued_work_of_a_disconnected_client) {
  std::latch worker_released(1);
  WorkQueue workers("worker", 1);
  workers.submit([&] { worker_released.wait(); });
  int run_count = 0;
  const auto count_run = [&] {
    ++run_count;
    return Status();
  };
  const std::stop_source disconnect;
  std::future<Status> abandoned = start_request(run_work(&workers, count_run), disconnect.get_token());
  std::future<Status> awaited = start_request(run_work(&workers, count_run));
  disconnect.request_stop();
  worker_released.count_down();

  EXPECT_EQ(abandoned.get().error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(awaited.get());
  EXPECT_EQ(run_count, 1);
}

Task<> await_forever(std::shared_ptr<int> /*resource*/, std::promise<Callback<void(int)>>& callback) {
  co_await await_callback<int>([&](auto on_done) { callback.set_value(std::move(on_done)); });
}

TEST(RequestScopeTest, frees_a_coroutine_whose_callback_outlives_its_loop) {
  const auto resource = std::make_shared<int>();
  Callback<void(int)> callback;
  {
    std::promise<Callback<void(int)>> promise;
    EventLoop loop("cluster");
    spawn_task(make_scoped_executor(loop, {}), await_forever(resource, promise));
    callback = promise.get_future().get();
  }
  callback = nullptr;
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace driftless
