#include <gtest/gtest.h>

#include <future>

#include "common/concurrency/concurrent_tasks.h"
#include "common/concurrency/work_queue.h"
#include "gateway/api/router.h"

namespace driftless {
namespace {

template <typename Value>
Task<> store_result(Task<Value> task, std::promise<Value>& result) {
  result.set_value(co_await std::move(task));
}

template <typename Value>
Value run_task(Task<Value> task) {
  std::promise<Value> result;
  EventLoop loop("test");
  spawn_task(loop, store_result(std::move(task), result));
  return result.get_future().get();
}

TEST(HandlerExceptionTest, callback_handler_that_throws_answers_with_500) {
  const ApiHandler handler = ApiCallbackHandler([](const ApiRequest& request, HttpResponder respond) {
    respond({.body = request.http.body.substr(1)});
  });
  EXPECT_EQ(run_task(run_api_handler(handler, {})).status, 500);
}

TEST(HandlerExceptionTest, exception_on_a_worker_fails_only_its_concurrent_tasks) {
  WorkQueue workers("worker", 1);
  const IndexedTask run_step = [&](size_t index) {
    return run_in_flow(&workers, FlowId::kDefault, [index]() -> Status {
      std::ignore = std::string("a").substr(index);
      return {};
    });
  };
  EXPECT_EQ(run_task(run_concurrently(3, 2, run_step)).error().code, ErrorCode::kInternal);
  EXPECT_TRUE(run_task(run_concurrently(2, 2, run_step)));
}

}  // namespace
}  // namespace driftless
