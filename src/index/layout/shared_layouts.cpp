#include "index/layout/shared_layouts.h"

#include "index/cells/layout/cell_builder.h"

namespace driftless {
namespace {

// Without writes, the plan changes only by time and by the destruction of snapshots.
constexpr int kIdlePlanIntervalFactor = 10;

}  // namespace

std::shared_ptr<LayoutMember> SharedLayouts::add_member() {
  auto member = std::make_shared<LayoutMember>();
  const MutexLock lock(mutex_);
  planner_.add_member(member);
  return member;
}

void SharedLayouts::record_writes(size_t row_count) {
  load_detector_.record_writes(row_count);
  has_new_writes_ = true;
}

LayoutSetPointer SharedLayouts::get_layout_set() const {
  const MutexLock lock(set_mutex_);
  return layout_set_;
}

void SharedLayouts::install_changed_layouts() {
  if (LayoutSetPointer layout_set = planner_.take_changed_layouts()) {
    const MutexLock lock(set_mutex_);
    layout_set_.swap(layout_set);
  }
}

void SharedLayouts::update_plan_if_due() {
  const TimePoint now = Clock::now();
  if (now < plan_time_ + options_.maintenance_quantum * (has_new_writes_ ? 1 : kIdlePlanIntervalFactor)) {
    return;
  }
  plan_time_ = now;
  has_new_writes_ = false;
  WriteActivity activity = load_detector_.update_activity(now);
  is_loading_ = activity.is_loading &= options_.defers_layouts_during_load;
  planner_.update_plan(activity, now);
  if (activity.is_loading != (workspaces_ != nullptr)) {
    workspaces_ = activity.is_loading ? WorkspacePool::acquire_pool() : nullptr;
  }
  install_changed_layouts();
  const std::vector<LayoutJobPointer> jobs = planner_.list_runnable_jobs();
  has_heavy_job_ = std::ranges::any_of(jobs, &LayoutJob::is_heavy);
  has_light_job_ = std::ranges::any_of(jobs, [](const LayoutJobPointer& job) {
    return !job->is_heavy && job->kind != LayoutJob::Kind::kRestoreFlush;
  });
  unflushed_row_count_ = planner_.get_unflushed_row_count();
  is_waiting_for_merge_ = planner_.is_waiting_for_merge();
  missing_memory_bytes_ = planner_.get_missing_memory_bytes();
  const auto piece_row_count = static_cast<size_t>(planner_.get_budget().get_piece_count());
  max_compacted_segment_count_ = planner_.has_room_for_compaction()
                                     ? std::max<size_t>(1, piece_row_count / options_.segment_capacity)
                                     : 0;
}

CompactionReservation SharedLayouts::reserve_compaction(size_t segment_count) {
  const size_t max_count = max_compacted_segment_count_;
  // An extraction reads all layouts however few segments it has, so it waits for room for all of them.
  segment_count = std::min(segment_count, max_count);
  size_t total_count = compacted_segment_count_;
  if (segment_count == 0 || total_count + segment_count > max_count ||
      !compacted_segment_count_.compare_exchange_strong(total_count, total_count + segment_count)) {
    return nullptr;
  }
  return {&compacted_segment_count_, CompactionRelease{segment_count}};
}

bool SharedLayouts::run_step(const LayoutMember& member, MaintenanceScope scope) {
  MutexLock lock(mutex_);
  update_plan_if_due();
  const std::vector<LayoutJobPointer> jobs = planner_.list_runnable_jobs();
  std::vector<std::shared_ptr<const void>> garbage = planner_.take_garbage();
  lock.unlock();
  garbage.clear();
  return std::ranges::any_of(jobs, [&](const LayoutJobPointer& job) {
    const bool is_in_scope =
        scope == MaintenanceScope::kAll || job->is_heavy == (scope == MaintenanceScope::kHeavy);
    // A restore's flush runs on the threads that the node gives to restores.
    const bool is_foreign = job->kind == LayoutJob::Kind::kRestoreFlush && !member.is_warming_up() &&
                            job->flushed_ends.front().first->is_warming_up();
    return is_in_scope && !is_foreign && run_job_steps(job);
  });
}

bool SharedLayouts::run_job_steps(const LayoutJobPointer& job) {
  bool has_worked = false;
  bool is_finished = false;
  const auto run_steps = [&] {
    const TimePoint end_time = Clock::now() + options_.maintenance_quantum;
    BuildJob::StepResult step;
    do {
      step = job->builder->run_step();
      has_worked |= step.did_work;
      is_finished = step.is_last;
      if (job->kind == LayoutJob::Kind::kRestoreFlush) {
        for (const auto& [member, end] : job->flushed_ends) {
          member->finished_row_count +=
              step.finished_row_count / static_cast<double>(job->flushed_ends.size());
        }
      }
    } while (step.did_work && !is_finished && Clock::now() < end_time);
  };
  job->kind == LayoutJob::Kind::kFlush ? options_.run_urgent_step(run_steps) : run_steps();
  if (is_finished) {
    const MutexLock lock(mutex_);
    planner_.finish_job(job);
    install_changed_layouts();
    const LayoutSetPointer layout_set = get_layout_set();
    for (const auto& [member, end] : job->flushed_ends) {
      member->flushed_end = layout_set->get_flushed_end(member->get_id());
    }
    plan_time_ = {};
    update_plan_if_due();
  }
  return has_worked;
}

void SharedLayouts::verify_next_part() {
  const size_t check_number = check_count_++;
  if (const LayoutSetPointer layout_set = get_layout_set(); !layout_set->layouts.empty()) {
    const size_t layout_count = layout_set->layouts.size();
    layout_set->layouts[check_number % layout_count].layout->verify_part(check_number / layout_count);
  }
}

size_t SharedLayouts::count_rows_awaiting_layout(const LayoutMember& member) {
  const MutexLock lock(mutex_);
  update_plan_if_due();
  return planner_.count_rows_awaiting_layout(member.get_id());
}

}  // namespace driftless
