#include "common/concurrency/idle_class.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <list>
#include <system_error>
#include <thread>
#include <utility>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(30);
// A thread enters SCHED_IDLE after an interval with the first processor time, and leaves it after one with
// less than the second. The second is what the background priority would get on a busy core.
constexpr Duration kMinBusyTime = kCheckInterval / 3;
constexpr Duration kMinProgressTime = kCheckInterval / 10;

bool set_policy(pthread_t thread, int policy) {
  const sched_param parameters{};
  return pthread_setschedparam(thread, policy, &parameters) == 0;
}

bool can_leave_idle_class() {
  bool is_permitted = false;
  std::jthread([&] {
    set_background_priority();
    is_permitted = sched_getscheduler(0) == SCHED_OTHER && set_policy(pthread_self(), SCHED_IDLE) &&
                   set_policy(pthread_self(), SCHED_OTHER);
  }).join();
  return is_permitted;
}

// Sets the policies of the registered threads. Thread-safe.
class IdleClassMonitor {
 public:
  // Returns null if the threads could not leave SCHED_IDLE. The monitor has the first caller's priority, and
  // is never destroyed, because static thread pools exit late.
  static IdleClassMonitor* get_instance() {
    static IdleClassMonitor* const instance = can_leave_idle_class() ? new IdleClassMonitor : nullptr;
    return instance;
  }

  void add_thread(pthread_t thread) {
    set_policy(thread, SCHED_OTHER);
    const MutexLock lock(mutex_);
    threads_.push_back({thread, read_cpu_time(thread)});
  }

  void remove_thread(pthread_t thread) {
    set_policy(thread, SCHED_OTHER);  // The monitor could not help a thread that starves with its mutex.
    const MutexLock lock(mutex_);
    std::erase_if(threads_, [&](const MonitoredThread& entry) { return entry.handle == thread; });
    set_policy(thread, SCHED_OTHER);
  }

 private:
  struct MonitoredThread {
    pthread_t handle;
    Duration cpu_time;
    bool is_in_idle_class = false;
  };

  IdleClassMonitor() {
    std::thread([this] {
      set_thread_name("idle-monitor");
      while (true) {
        std::this_thread::sleep_for(kCheckInterval);
        update_policies();
      }
    }).detach();
  }

  void update_policies() {
    const MutexLock lock(mutex_);
    for (MonitoredThread& thread : threads_) {
      const Duration last_cpu_time = std::exchange(thread.cpu_time, read_cpu_time(thread.handle));
      const bool uses_idle_class =
          thread.cpu_time - last_cpu_time >= (thread.is_in_idle_class ? kMinProgressTime : kMinBusyTime);
      if (std::exchange(thread.is_in_idle_class, uses_idle_class) != uses_idle_class) {
        set_policy(thread.handle, uses_idle_class ? SCHED_IDLE : SCHED_OTHER);
      }
    }
  }

  Mutex mutex_;
  std::list<MonitoredThread> threads_ GUARDED_BY(mutex_);
};

class ThreadRegistration {
 public:
  explicit ThreadRegistration(IdleClassMonitor& monitor) : monitor_(monitor) {
    monitor_.add_thread(pthread_self());
  }
  ThreadRegistration(const ThreadRegistration&) = delete;
  ThreadRegistration& operator=(const ThreadRegistration&) = delete;
  ~ThreadRegistration() { monitor_.remove_thread(pthread_self()); }

 private:
  IdleClassMonitor& monitor_;
};

}  // namespace

Duration read_cpu_time(pthread_t thread) {
  clockid_t clock{};
  timespec time{};
  pthread_getcpuclockid(thread, &clock);
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void set_idle_priority() {
  adopt_idle_priority();
  set_background_priority();
}

void adopt_idle_priority() {
  try {
    if (IdleClassMonitor* monitor = IdleClassMonitor::get_instance()) {
      thread_local const ThreadRegistration registration(*monitor);
    }
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start the monitor of SCHED_IDLE, so a thread stays outside it: {}", error.what());
  }
}

}  // namespace driftless
