// The tasks that the scan threads have yet to take.
#pragma once

#include <deque>
#include <memory>

#include "index/scan/cohort.h"

namespace driftless {

// Not thread-safe, but tasks can run at the same time once they have been taken.
class TaskQueue {
  struct Group {
    std::atomic<size_t> unfinished_count;
    Callback<void()> on_finished;
  };

 public:
  class Task {
   public:
    // The last task of a group to finish also runs its callback.
    void run(ScanWorkspace& workspace) {
      work_(workspace);
      if (--group_->unfinished_count == 0) {
        group_->on_finished();
      }
    }

   private:
    friend TaskQueue;
    Task(ScanTasks::value_type work, std::shared_ptr<Group> group)
        : work_(std::move(work)), group_(std::move(group)) {}

    ScanTasks::value_type work_;
    std::shared_ptr<Group> group_;
  };

  enum class Priority { kFirst, kLast };

  // on_finished runs once, on a thread that took a task, also if `tasks` is empty.
  void add_group(ScanTasks tasks, Priority priority, Callback<void()> on_finished) {
    if (tasks.empty()) {
      tasks.emplace_back([](ScanWorkspace&) {});
    }
    const auto group = std::make_shared<Group>();
    group->unfinished_count = tasks.size();
    group->on_finished = std::move(on_finished);
    for (ScanTasks::value_type& work : tasks) {
      tasks_.insert(priority == Priority::kFirst ? tasks_.begin() : tasks_.end(),
                    Task(std::move(work), group));
    }
  }

  size_t get_task_count() const { return tasks_.size(); }

  Task take_task() {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

 private:
  std::deque<Task> tasks_;
};

}  // namespace driftless
