#include "gateway/limits/request_scope.h"

namespace driftless {
namespace {

namespace asio = boost::asio;

// The least that Asio requires of an executor for input and output.
struct ScopedExecutor {
  asio::io_context& query(asio::execution::context_t) const noexcept { return *context; }
  static constexpr asio::execution::blocking_t::never_t query(asio::execution::blocking_t) noexcept {
    return asio::execution::blocking_t::never;
  }
  template <typename Function>
  void execute(Function function) const {
    asio::post(*context, std::move(function));
  }
  bool operator==(const ScopedExecutor&) const noexcept = default;

  asio::io_context* context;
  std::shared_ptr<const RequestScope> scope;
};

}  // namespace

TaskExecutor make_scoped_executor(EventLoop& loop, RequestScope scope) {
  return ScopedExecutor{&loop.get_context(), std::make_shared<const RequestScope>(std::move(scope))};
}

const RequestScope* find_request_scope(const TaskExecutor& executor) {
  const auto* scoped_executor = executor.target<ScopedExecutor>();
  return scoped_executor == nullptr ? nullptr : scoped_executor->scope.get();
}

Status check_client_connected(const TaskExecutor& executor) {
  const RequestScope* scope = find_request_scope(executor);
  if (scope != nullptr && scope->disconnect.stop_requested()) {
    return make_error(ErrorCode::kUnavailable, "the client has closed its connection");
  }
  return {};
}

}  // namespace driftless
