// Background work that runs in short steps without the index's lock, such as building a layout.
#pragma once

#include <memory>

#include "common/concurrency/mutex.h"

namespace driftless {

// A job is a sequence of phases, and the steps of one phase run in parallel. Thread-safe.
class BuildJob {
 public:
  virtual ~BuildJob() = default;

  struct StepResult {
    bool did_work = false;  // False while other threads run the last steps of a phase, and after the end.
    bool is_last = false;
    double finished_row_count = 0;  // The step's share of the work, times the rows that get a layout.
  };
  StepResult run_step();

 protected:
  // Returns the step count of the next phase, or zero at the end. No step is running meanwhile.
  virtual size_t start_next_phase() = 0;
  // Returns StepResult::finished_row_count.
  virtual double run_phase_step(size_t step) = 0;

 private:
  Mutex step_mutex_;
  // An empty step precedes the first phase.
  bool has_phase_ GUARDED_BY(step_mutex_) = false;
  size_t step_count_ GUARDED_BY(step_mutex_) = 1;
  size_t started_step_count_ GUARDED_BY(step_mutex_) = 0;
  size_t finished_step_count_ GUARDED_BY(step_mutex_) = 0;
};

using BuildJobPointer = std::shared_ptr<BuildJob>;

}  // namespace driftless
