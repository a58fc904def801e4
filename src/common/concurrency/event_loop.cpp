#include "common/concurrency/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <thread>

#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

namespace asio = boost::asio;

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

struct EventLoop::State {
  // With a concurrency hint of 1, Asio would queue the loop's own posts privately until the running task
  // ends, and later posts of other threads would overtake them.
  asio::io_context context;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  // Asio opens its descriptors for the first timer or socket, and throws if it cannot. That must not happen
  // in a task.
  asio::steady_timer first_timer{context};
  std::thread thread;
};

EventLoop::EventLoop(std::string thread_name) : state_(std::make_unique<State>()) {
  state_->thread = std::thread([&context = state_->context, thread_name = std::move(thread_name)] {
    set_thread_name(thread_name);
    shorten_time_slice();
    context.run();
  });
}

EventLoop::~EventLoop() {
  stop();
}

void EventLoop::post(Callback<void()> task) {
  asio::post(state_->context, std::move(task));
}

void EventLoop::dispatch(Callback<void()> task) {
  if (is_current_thread()) {
    task();
  } else {
    post(std::move(task));
  }
}

void EventLoop::post_after(Duration delay, Callback<void()> task) {
  auto timer = std::make_shared<asio::steady_timer>(state_->context, delay);
  timer->async_wait([timer, task = std::move(task)](boost::system::error_code) mutable { task(); });
}

void EventLoop::post_periodically(Duration interval, Callback<void()> task) {
  post_after(interval, [this, interval, task = std::move(task)]() mutable {
    task();
    post_periodically(interval, std::move(task));
  });
}

bool EventLoop::is_current_thread() const {
  return state_->context.get_executor().running_in_this_thread();
}

void EventLoop::stop() {
  state_->context.stop();
  if (state_->thread.joinable()) {
    state_->thread.join();
  }
}

asio::io_context& EventLoop::get_context() {
  return state_->context;
}

void block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

void wait_for_termination_signal() {
  const sigset_t signals = get_termination_signals();
  int received_signal = 0;
  sigwait(&signals, &received_signal);
}

}  // namespace driftless
