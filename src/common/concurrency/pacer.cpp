#include "common/concurrency/pacer.h"

#include <utility>

#include <algorithm>
#include <span>

#include "common/concurrency/idle_class.h"
#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

// Of the first thread in each queue. The others sleep until they are first.
constexpr Duration kBudgetPollInterval = std::chrono::milliseconds(2);
// A shorter step is paid for together with the next one.
constexpr Duration kMinPacedCost = std::chrono::milliseconds(1);
// Well below the timeouts of the requests that paced threads serve.
constexpr Duration kMaxThreadPause = std::chrono::seconds(1);

struct PacedThread {
  std::optional<WorkPriority> priority;
  std::optional<Duration> paid_cpu_time;  // Unset while the budget is unlimited.
  TimePoint next_check_time;
};

thread_local PacedThread paced_thread;

}  // namespace

Pacer& Pacer::get_instance() {
  static Pacer& instance = *new Pacer;
  return instance;
}

void Pacer::start(size_t core_count) {
  const MutexLock lock(mutex_);
  budget_.emplace(core_count);
  is_limited_ = false;
}

void Pacer::stop() {
  const MutexLock lock(mutex_);
  budget_.reset();
  is_limited_ = false;
}

std::optional<double> Pacer::record_delay(Duration delay) {
  const MutexLock lock(mutex_);
  if (budget_) {
    budget_->record_delay(delay);
    is_limited_ = budget_->is_limited();
  }
  return budget_ && is_limited() ? std::optional(budget_->get_rate_in_cores()) : std::nullopt;
}

void Pacer::wait_for_budget(WorkPriority priority, Duration cost, TimePoint deadline) {
  std::condition_variable turn;
  MutexLock lock(mutex_);
  Queue& queue = queues_[to_underlying(priority)];
  const auto position = queue.insert(queue.end(), &turn);
  const std::span urgent_queues(queues_.data(), to_underlying(priority));
  for (TimePoint now = Clock::now(); budget_ && now < deadline; now = Clock::now()) {
    const bool is_first = position == queue.begin();
    if (is_first &&
        budget_->try_spend_time(priority, cost, std::ranges::all_of(urgent_queues, &Queue::empty), now)) {
      break;
    }
    turn.wait_until(lock, is_first ? std::min(deadline, now + kBudgetPollInterval) : deadline);
  }
  queue.erase(position);
  if (!queue.empty()) {
    queue.front()->notify_one();
  }
}

void set_work_priority(std::optional<WorkPriority> priority) {
  paced_thread.priority = priority;
}

void set_urgent_priority() {
  set_background_priority();
  set_work_priority(WorkPriority::kUrgent);
}

void set_deferrable_priority() {
  set_idle_priority();
  set_work_priority(WorkPriority::kDeferrable);
}

void pace_thread(WorkPriority priority) {
  const std::optional<WorkPriority> thread_priority = std::exchange(paced_thread.priority, priority);
  pace_thread();
  paced_thread.priority = thread_priority;
}

void skip_thread_pacing() {
  paced_thread.paid_cpu_time.reset();
}

void pace_thread() {
  PacedThread& thread = paced_thread;
  if (!thread.priority) {
    return;
  }
  Pacer& pacer = Pacer::get_instance();
  if (!pacer.is_limited()) {
    thread.paid_cpu_time.reset();
    return;
  }
  const TimePoint now = Clock::now();
  if (now < thread.next_check_time) {  // Reading the processor time is a system call.
    return;
  }
  const Duration cpu_time = get_thread_cpu_time();
  const Duration cost = cpu_time - thread.paid_cpu_time.value_or(cpu_time - kMinPacedCost);
  if (cost >= kMinPacedCost) {
    thread.paid_cpu_time = cpu_time;
    pacer.wait_for_budget(*thread.priority, cost, now + kMaxThreadPause);
  }
  thread.next_check_time = Clock::now() + kMinPacedCost / 2;
}

}  // namespace driftless
