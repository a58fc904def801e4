#include "common/concurrency/work_queue.h"

#include <algorithm>
#include <utility>

namespace driftless {

void WorkQueue::submit(Callback<void()> task, FlowId flow_id) {
  {
    const MutexLock lock(mutex_);
    if (is_stopped_) {
      return;
    }
    const auto [entry, is_new] = flows_.try_emplace(flow_id);
    entry->second.virtual_time = is_new ? virtual_time_ : entry->second.virtual_time;
    entry->second.tasks.push_back(std::move(task));
  }
  pool_.submit([this] { run_next_task(); });
}

void WorkQueue::stop() {
  pool_.stop();
  // Destroyed outside the lock, because a task's destructor may submit.
  std::map<FlowId, Flow> dropped_flows;
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  dropped_flows.swap(flows_);
}

void WorkQueue::run_next_task() {
  MutexLock lock(mutex_);
  const auto entry = std::ranges::min_element(flows_, {}, [](const auto& candidate) {
    const Flow& flow = candidate.second;
    return std::tuple(flow.tasks.empty(), flow.virtual_time, flow.running_count);
  });
  Flow& flow = entry->second;
  Callback<void()> task = std::move(flow.tasks.front());
  flow.tasks.pop_front();
  ++flow.running_count;
  virtual_time_ = flow.virtual_time;
  lock.unlock();

  const TimePoint start_time = Clock::now();
  std::exchange(task, nullptr)();

  const MutexLock final_lock(mutex_);
  flow.virtual_time += Clock::now() - start_time;
  if (--flow.running_count == 0 && flow.tasks.empty()) {
    flows_.erase(entry);
  }
}

}  // namespace driftless
