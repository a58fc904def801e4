#include "index/layout/build_job.h"

namespace driftless {

BuildJob::StepResult BuildJob::run_step() {
  MutexLock lock(step_mutex_);
  if (started_step_count_ == step_count_) {
    return {};
  }
  const size_t step = started_step_count_++;
  const bool has_phase = has_phase_;
  lock.unlock();
  const double finished_row_count = has_phase ? run_phase_step(step) : 0;
  lock.lock();
  if (++finished_step_count_ == step_count_) {
    lock.unlock();
    const size_t step_count = start_next_phase();
    lock.lock();
    has_phase_ = true;
    step_count_ = step_count;
    started_step_count_ = finished_step_count_ = 0;
  }
  return {true, step_count_ == 0, finished_row_count};
}

}  // namespace driftless
