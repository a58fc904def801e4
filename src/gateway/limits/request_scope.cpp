#include "gateway/limits/request_scope.h"

namespace driftless {
namespace {

namespace asio = boost::asio;

// Is destroyed with its loop. At shutdown, another loop may still hold a callback of a coroutine, whose
// destructor posts to the coroutine's executor.
class LoopLifetime : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit LoopLifetime(asio::execution_context& context) : service(context) {}

  std::weak_ptr<const void> get_token() const { return token_; }

 private:
  void shutdown() override {}

  const std::shared_ptr<const bool> token_ = std::make_shared<bool>();
};

// The least that Asio requires of an executor for input and output.
struct ScopedExecutor {
  asio::io_context& query(asio::execution::context_t) const noexcept { return *context; }
  static constexpr asio::execution::blocking_t::never_t query(asio::execution::blocking_t) noexcept {
    return asio::execution::blocking_t::never;
  }
  template <typename Function>
  void execute(Function function) const {
    if (!loop_token.expired()) {
      asio::post(*context, std::move(function));
    }
  }
  bool operator==(const ScopedExecutor& other) const noexcept { return scope == other.scope; }

  asio::io_context* context;
  std::weak_ptr<const void> loop_token;
  std::shared_ptr<const RequestScope> scope;
};

}  // namespace

TaskExecutor make_scoped_executor(EventLoop& loop, RequestScope scope) {
  asio::io_context& context = loop.get_context();
  return ScopedExecutor{
      &context, asio::use_service<LoopLifetime>(static_cast<asio::execution_context&>(context)).get_token(),
      std::make_shared<const RequestScope>(std::move(scope))};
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
