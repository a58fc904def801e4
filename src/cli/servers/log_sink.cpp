#include "cli/servers/log_sink.h"

#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <thread>
#include <utility>

#include "common/concurrency/mutex.h"

namespace driftless {
namespace {

constexpr size_t kMaxBufferedBytes = size_t{1} << 20;
constexpr std::chrono::milliseconds kLineTimeout{100};

class BufferedLogSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void run_writer() {
    MutexLock lock(buffer_mutex_);
    while (true) {
      while (buffer_.empty()) {
        is_idle_ = true;
        condition_.notify_all();
        condition_.wait(lock);
      }
      std::string text = std::exchange(buffer_, {});
      if (dropped_line_count_ > 0) {
        text += fmt::format("{} log lines were dropped while the output was blocked\n",
                            std::exchange(dropped_line_count_, 0));
      }
      lock.unlock();
      write_text(text);
      lock.lock();
    }
  }

 private:
  // Bypasses stdio, whose buffer the exit of the process would wait for.
  static void write_text(std::string_view text) {
    while (!text.empty()) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(::write(STDOUT_FILENO, text.data(), text.size()));
      text.remove_prefix(byte_count > 0 ? static_cast<size_t>(byte_count) : text.size());
    }
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    MutexLock lock(buffer_mutex_);
    if (buffer_.size() >= kMaxBufferedBytes) {
      ++dropped_line_count_;
      return;
    }
    buffer_.append(line.data(), line.size());
    // The base class serializes the calls, so a busy writer means that an earlier line has timed out.
    if (std::exchange(is_idle_, false)) {
      condition_.notify_all();
      condition_.wait_for(lock, kLineTimeout,
                          [this]() EXCLUSIVE_LOCKS_REQUIRED(buffer_mutex_) { return is_idle_; });
    }
  }

  void flush_() override {}

  Mutex buffer_mutex_;
  std::condition_variable condition_;
  std::string buffer_ GUARDED_BY(buffer_mutex_);
  size_t dropped_line_count_ GUARDED_BY(buffer_mutex_) = 0;
  bool is_idle_ GUARDED_BY(buffer_mutex_) = true;
};

}  // namespace

spdlog::sink_ptr create_log_sink() {
  auto sink = std::make_shared<BufferedLogSink>();
  // Detached, so that the process can exit while the output is blocked.
  std::thread([sink] { sink->run_writer(); }).detach();
  return sink;
}

}  // namespace driftless
