#include "common/concurrency/thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <utility>

#include "common/concurrency/core_quota.h"
#include "common/concurrency/pacer.h"

namespace driftless {
namespace {

thread_local bool is_background_thread = false;

// On Linux, the nice value belongs to a thread.
void increase_nice_value(int increment) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + increment);
}

}  // namespace

ThreadPool::ThreadPool(const std::string& thread_name, size_t thread_count, void (*initialize_thread)()) {
  absl::Cleanup stop_on_failure = [this] { stop(); };
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, thread_name, initialize_thread] {
      set_thread_name(thread_name);
      if (initialize_thread != nullptr) {
        initialize_thread();
      }
      run_tasks();
    });
  }
  std::move(stop_on_failure).Cancel();
}

ThreadPool::~ThreadPool() {
  stop();
}

void ThreadPool::submit(Callback<void()> task) {
  {
    const MutexLock lock(mutex_);
    if (stopping_) {
      return;
    }
    tasks_.push_back(std::move(task));
  }
  task_available_.notify_one();
}

void ThreadPool::run_task(Callback<void()> task) {
  std::packaged_task<void()> packaged(std::move(task));
  const std::future<void> result = packaged.get_future();
  submit(std::move(packaged));
  result.wait();
}

size_t ThreadPool::get_queue_length() const {
  const MutexLock lock(mutex_);
  return tasks_.size();
}

void ThreadPool::stop() {
  // Destroyed outside the lock, because a task's destructor may submit.
  std::deque<Callback<void()>> dropped_tasks;
  {
    const MutexLock lock(mutex_);
    stopping_ = true;
    dropped_tasks.swap(tasks_);
  }
  task_available_.notify_all();
  dropped_tasks.clear();
  threads_.clear();
}

void ThreadPool::run_tasks() {
  while (true) {
    MutexLock lock(mutex_);
    task_available_.wait(lock,
                         [this]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return stopping_ || !tasks_.empty(); });
    if (stopping_) {
      return;
    }
    Callback<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();
    pace_thread();
  }
}

size_t get_core_count() {
  cpu_set_t cores;
  DRIFTLESS_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  static const size_t quota = read_core_quota("/proc/self/cgroup", "/sys/fs/cgroup");
  return std::min<size_t>(CPU_COUNT(&cores), quota);
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void shorten_time_slice() {
  // The first version of struct sched_attr, which glibc does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0) {
    attributes.runtime_ns = 100'000;  // The least that Linux allows.
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

void lower_thread_priority() {
  constexpr int kNiceIncrement = 5;
  increase_nice_value(kNiceIncrement);
}

void set_background_priority() {
  constexpr int kNiceIncrement = 10;
  if (!std::exchange(is_background_thread, true)) {
    increase_nice_value(kNiceIncrement);
  }
}

bool has_background_priority() {
  return is_background_thread;
}

void set_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

}  // namespace driftless
