#include "replica/io/log_writer.h"

#include <algorithm>

#include "common/elapsed_time.h"
#include "common/metrics.h"

namespace driftless {

void LogWriter::submit(Callback<Status()> write, Callback<void()> on_durable) {
  const MutexLock lock(mutex_);
  if (tasks_.empty()) {
    thread_.submit([this] { commit_group(); });
  }
  tasks_.push_back({std::move(write), std::move(on_durable)});
}

Duration LogWriter::get_recent_group_duration() const {
  constexpr Duration kMaxGroupAge = std::chrono::seconds(2);
  return Clock::now() < group_end_time_.load() + kMaxGroupAge ? group_duration_.load() : Duration::zero();
}

void LogWriter::commit_group() {
  static prometheus::Histogram& sync_latency =
      get_latency_histogram("node_log_sync_seconds", "Duration of the fsync of one group of log writes");
  std::vector<Task> group;
  {
    const MutexLock lock(mutex_);
    group.swap(tasks_);
  }
  const TimePoint group_start_time = Clock::now();
  for (Task& task : group) {
    has_failed_ = has_failed_ || !task.write();
  }
  std::erase_if(group, [](const Task& task) { return task.on_durable == nullptr; });
  if (has_failed_ || group.empty()) {
    return;
  }
  const TimePoint start = Clock::now();
  has_failed_ = !database_.sync_logs();
  sync_latency.Observe(get_elapsed_seconds(start));
  if (has_failed_) {
    return;
  }
  group_end_time_ = Clock::now();
  group_duration_ = group_end_time_.load() - group_start_time;
  for (Task& task : group) {
    task.on_durable();
  }
}

}  // namespace driftless
