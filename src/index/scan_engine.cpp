#include "index/scan_engine.h"

#include <condition_variable>
#include <future>
#include <thread>

#include "common/metrics.h"
#include "common/thread_pool.h"
#include "index/scan/method_choice.h"
#include "index/scan/scan_step.h"
#include "index/scan/task_queue.h"

namespace driftless {
namespace {

// No further submission is admitted while this many queries have steps left. More would share the passes
// hardly any better.
constexpr size_t kMaxActiveQueryCount = 320;
constexpr size_t kMaxWaitingQueryCount = 16384;

Status validate_submission(const Submission& submission) {
  for (const IndexSnapshotPointer& snapshot : submission.snapshots) {
    if (const SpaceId space = submission.snapshots.front()->get_space(); snapshot->get_space() != space) {
      return make_error(ErrorCode::kSpaceMismatch, "cannot merge snapshots of spaces {} and {}",
                        format_space_id(space), format_space_id(snapshot->get_space()));
    }
  }
  for (const IndexQuery& query : submission.queries) {
    if (query.k == 0) {
      return make_error(ErrorCode::kInvalidArgument, "k is 0; the minimum is 1");
    }
    if (std::ranges::min(query.code) < -127) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a query code has the component -128; the minimum is -127");
    }
  }
  return {};
}

}  // namespace

// The scan circles over the sectors, one step at a time. Whenever few tasks are left, a thread admits the
// waiting submissions as a cohort, and plans the next step for all cohorts that are prepared. So a search
// waits for a step at most, never for a whole pass, and the number that share a pass grows with the load.
class ScanEngine::State {
 public:
  explicit State(const ScanEngineOptions& options) : options_(options) {
    DRIFTLESS_CHECK(options.thread_count > 0);
    for (size_t index = 0; index < options.thread_count; ++index) {
      threads_.emplace_back([this] { run_worker(); });
    }
  }

  // Moves from submission unless it is refused.
  Status enqueue(Submission& submission) {
    {
      const std::lock_guard lock(mutex_);
      if (stopping_) {
        return make_error(ErrorCode::kUnavailable, "the scan engine has stopped");
      }
      const Duration delay = compute_queueing_delay();
      if (delay > options_.max_queueing_delay || waiting_query_count_ >= kMaxWaitingQueryCount) {
        return make_error(ErrorCode::kOverloaded, "{} queries have been waiting for a scan for up to {} ms",
                          waiting_query_count_, delay / std::chrono::milliseconds(1));
      }
      waiting_query_count_ += submission.queries.size();
      waiting_.push_back(std::move(submission));
    }
    work_available_.notify_one();
    return {};
  }

  Duration get_queueing_delay() const {
    const std::lock_guard lock(mutex_);
    return compute_queueing_delay();
  }

  ScanStatistics get_statistics() const {
    const std::lock_guard lock(mutex_);
    return statistics_;
  }

  void stop() {
    std::deque<Submission> abandoned;
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
      abandoned.swap(waiting_);
    }
    work_available_.notify_all();
    threads_.clear();
    for (Submission& submission : abandoned) {
      submission.on_result(make_error(ErrorCode::kUnavailable, "the scan engine has stopped"));
    }
  }

 private:
  struct ActiveCohort {
    ActiveCohort(std::vector<Submission> submissions, size_t min_sector_row_count)
        : arrival_time(submissions.front().arrival_time),
          cohort(std::move(submissions)),
          step_count(cohort.get_max_row_count() < min_sector_row_count ? 1 : kSectorCount),
          unfinished_step_count(step_count) {}

    TimePoint arrival_time;
    Cohort cohort;
    const size_t step_count;
    size_t planned_step_count = 0;
    std::atomic<size_t> unfinished_step_count;
  };
  using CohortPointer = std::shared_ptr<ActiveCohort>;

  Duration compute_queueing_delay() const {
    const TimePoint now = Clock::now();
    TimePoint oldest = waiting_.empty() ? now : waiting_.front().arrival_time;
    for (const CohortPointer& active : scanning_) {
      oldest = std::min(oldest, active->planned_step_count == 0 ? active->arrival_time : now);
    }
    return now - oldest;
  }

  void run_worker() {
    set_thread_name("scan");
    ScanWorkspace workspace(kernels_);
    while (std::optional<TaskQueue::Task> task = wait_for_task(workspace)) {
      task->run(workspace);
    }
  }

  // Returns nothing once stop() has been called and all admitted searches have been planned.
  std::optional<TaskQueue::Task> wait_for_task(ScanWorkspace& workspace) {
    std::unique_lock lock(mutex_);
    take_statistics(workspace);
    while (true) {
      const bool needs_tasks = !is_planning_ && tasks_.get_task_count() < options_.thread_count;
      // Unless a pass is under way, a step waits for the cohort that is being prepared.
      const bool is_under_way = !scanning_.empty() && scanning_.front()->planned_step_count > 0;
      if (needs_tasks && !is_preparing_ && !waiting_.empty() && active_query_count_ < kMaxActiveQueryCount &&
          (scanning_.empty() || (is_under_way && !has_admitted_since_step_))) {
        admit_cohort(lock);
      } else if (needs_tasks && !scanning_.empty() && (is_under_way || !is_preparing_)) {
        plan_step(lock);
      } else if (tasks_.get_task_count() > 0) {
        TaskQueue::Task task = tasks_.take_task();
        if (tasks_.get_task_count() > 0 || !scanning_.empty() || !waiting_.empty()) {
          work_available_.notify_one();
        }
        return task;
      } else if (stopping_ && scanning_.empty() && !is_preparing_ && !is_planning_) {
        work_available_.notify_all();
        return std::nullopt;
      } else {
        work_available_.wait(lock);
      }
    }
  }

  void take_statistics(ScanWorkspace& workspace) {
    const auto get_pair_counter = [](const std::string& kind) -> prometheus::Counter& {
      return get_counter("index_pairs_total", "Pairs of a row and a query, by how the index handled them",
                         {{"kind", kind}});
    };
    static prometheus::Counter& scanned_counter = get_pair_counter("scanned");
    static prometheus::Counter& covered_counter = get_pair_counter("covered");
    static prometheus::Counter& candidate_counter = get_pair_counter("candidate");
    scanned_counter.Increment(static_cast<double>(workspace.scanned_pair_count));
    covered_counter.Increment(static_cast<double>(workspace.covered_pair_count));
    candidate_counter.Increment(static_cast<double>(workspace.candidate_count));
    statistics_.scanned_pair_count += std::exchange(workspace.scanned_pair_count, 0);
    statistics_.covered_pair_count += std::exchange(workspace.covered_pair_count, 0);
    statistics_.candidate_count += std::exchange(workspace.candidate_count, 0);
    for (size_t stage = 0; stage < kStageCount; ++stage) {
      statistics_.stage_pair_counts[stage] +=
          kLaneCount * std::exchange(workspace.filter.block_pair_counts[stage], 0);
    }
  }

  void admit_cohort(std::unique_lock<std::mutex>& lock) {
    std::vector<Submission> admitted;
    std::vector<Submission> expired;
    const TimePoint now = Clock::now();
    for (; !waiting_.empty() && active_query_count_ < kMaxActiveQueryCount; waiting_.pop_front()) {
      Submission& submission = waiting_.front();
      waiting_query_count_ -= submission.queries.size();
      active_query_count_ += submission.deadline < now ? 0 : submission.queries.size();
      (submission.deadline < now ? expired : admitted).push_back(std::move(submission));
    }
    is_preparing_ = !admitted.empty();
    has_admitted_since_step_ = true;
    lock.unlock();
    for (Submission& submission : expired) {
      submission.on_result(make_error(ErrorCode::kTimeout, "the deadline passed before the scan began"));
    }
    if (!admitted.empty()) {
      prepare_cohort(std::make_shared<ActiveCohort>(std::move(admitted), options_.min_sector_row_count));
    }
    lock.lock();
  }

  void prepare_cohort(const CohortPointer& active) {
    run_first(active->cohort.plan_filtering(), [this, active] {
      run_first(active->cohort.plan_seeding(), [this, active] {
        const std::lock_guard lock(mutex_);
        scanning_.push_back(active);
        is_preparing_ = false;
      });
    });
  }

  // Runs tasks ahead of the steps' tasks, and then on_finished. Requires that mutex_ is not held.
  void run_first(ScanTasks tasks, Callback<void()> on_finished) {
    if (tasks.empty()) {
      on_finished();
      return;
    }
    const std::lock_guard lock(mutex_);
    tasks_.add_group(std::move(tasks), TaskQueue::Priority::kFirst, std::move(on_finished));
  }

  void plan_step(std::unique_lock<std::mutex>& lock) {
    std::vector<CohortPointer> cohorts = scanning_;
    std::vector<Search*> running_searches;
    std::vector<Search*> new_searches;
    for (const CohortPointer& active : cohorts) {
      std::deque<Search>& searches = active->cohort.get_searches();
      for (Search& search : searches) {
        (active->planned_step_count == 0 ? new_searches : running_searches).push_back(&search);
      }
      if (++active->planned_step_count == active->step_count) {
        std::erase(scanning_, active);
        active_query_count_ -= searches.size();
      }
    }
    auto step = std::make_unique<ScanStep>(planned_step_count_++ % kSectorCount);
    is_planning_ = true;
    has_admitted_since_step_ = false;
    lock.unlock();

    if (options_.falls_back_to_exhaustive_scan) {
      choose_search_methods(new_searches, running_searches, kernels_);
    }
    for (const CohortPointer& active : cohorts) {
      for (Search& search : active->cohort.get_searches()) {
        step->add_search(search, active->step_count == 1);
      }
    }
    ScanTasks tasks = step->plan_tasks();

    lock.lock();
    is_planning_ = false;
    tasks_.add_group(std::move(tasks), TaskQueue::Priority::kLast,
                     [step = std::move(step), cohorts = std::move(cohorts)] {
                       for (const CohortPointer& active : cohorts) {
                         if (--active->unfinished_step_count == 0) {
                           active->cohort.deliver_results();
                         }
                       }
                     });
  }

  const ScanEngineOptions options_;
  const Kernels& kernels_ = get_kernels(options_.instruction_set);
  mutable std::mutex mutex_;  // Guards the members below, except threads_.
  std::condition_variable work_available_;
  std::deque<Submission> waiting_;
  size_t waiting_query_count_ = 0;
  bool is_preparing_ = false;            // One cohort at a time is filtered and seeded.
  std::vector<CohortPointer> scanning_;  // Prepared, and with steps left to plan. The oldest first.
  size_t active_query_count_ = 0;        // Of those two.
  bool is_planning_ = false;
  bool has_admitted_since_step_ = false;
  size_t planned_step_count_ = 0;
  TaskQueue tasks_;
  ScanStatistics statistics_{.stage_pair_counts = std::vector<uint64_t>(kStageCount)};
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

ScanEngine::ScanEngine(const ScanEngineOptions& options) : state_(std::make_unique<State>(options)) {}

ScanEngine::~ScanEngine() {
  stop();
}

void ScanEngine::submit(std::vector<IndexSnapshotPointer> snapshots, std::vector<IndexQuery> queries,
                        TimePoint deadline, Callback<void(ScanResult)> on_result) {
  Submission submission{std::move(snapshots), std::move(queries), Clock::now(), deadline,
                        std::move(on_result)};
  const Status status = validate_submission(submission).and_then([&] { return state_->enqueue(submission); });
  if (!status) {
    submission.on_result(tl::unexpected(status.error()));
  }
}

ScanResult ScanEngine::search(std::vector<IndexSnapshotPointer> snapshots, std::vector<IndexQuery> queries) {
  std::promise<ScanResult> promise;
  std::future<ScanResult> future = promise.get_future();
  submit(std::move(snapshots), std::move(queries), TimePoint::max(),
         [promise = std::move(promise)](ScanResult result) mutable { promise.set_value(std::move(result)); });
  return future.get();
}

Duration ScanEngine::get_queueing_delay() const {
  return state_->get_queueing_delay();
}

ScanStatistics ScanEngine::get_statistics() const {
  return state_->get_statistics();
}

void ScanEngine::stop() {
  state_->stop();
}

}  // namespace driftless
