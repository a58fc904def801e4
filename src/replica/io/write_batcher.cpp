#include "replica/io/write_batcher.h"

#include <utility>

namespace driftless {

void WriteBatcher::submit_write(WriteCheck check) {
  last_arrival_time_ = Clock::now();
  queued_checks_.push_back(std::move(check));
  if (queued_checks_.size() > 1) {
    return;
  }
  if (unfinished_count_ < kMaxUnbatchedWriteCount) {
    start_queued_writes();
    return;
  }
  loop_.post_after(options_.max_delay, [this, batch_number = batch_number_] {
    if (batch_number == batch_number_) {
      start_next_batch();
    }
  });
}

WriteCallback WriteBatcher::track_proposal(WriteCallback on_applied) {
  ++unfinished_count_;
  return
      [this, batch_number = batch_number_, on_applied = std::move(on_applied)](WriteOutcome outcome) mutable {
        on_applied(std::move(outcome));
        finish_writes(batch_number, 1);
      };
}

void WriteBatcher::finish_writes(uint64_t batch_number, size_t write_count) {
  if (batch_number != batch_number_) {
    return;
  }
  unfinished_count_ -= write_count;
  if (unfinished_count_ == 0 && !queued_checks_.empty()) {
    start_next_batch_after_gap();
  }
}

void WriteBatcher::start_next_batch_after_gap() {
  const Duration delay = last_arrival_time_ + options_.min_arrival_gap - Clock::now();
  if (delay <= Duration::zero()) {
    start_next_batch();
    return;
  }
  loop_.post_after(delay, [this, batch_number = batch_number_] {
    if (batch_number == batch_number_) {
      start_next_batch_after_gap();
    }
  });
}

void WriteBatcher::start_next_batch() {
  ++batch_number_;
  unfinished_count_ = 0;
  start_queued_writes();
}

void WriteBatcher::start_queued_writes() {
  unfinished_count_ += queued_checks_.size();
  check_pool_.submit(
      [this, batch_number = batch_number_, checks = std::exchange(queued_checks_, {})]() mutable {
        std::vector<Callback<void()>> loop_tasks;
        loop_tasks.reserve(checks.size());
        for (WriteCheck& check : checks) {
          loop_tasks.push_back(check());
        }
        loop_.post([this, batch_number, loop_tasks = std::move(loop_tasks)]() mutable {
          for (Callback<void()>& task : loop_tasks) {
            task();
          }
          finish_writes(batch_number, loop_tasks.size());
        });
      });
}

}  // namespace driftless
