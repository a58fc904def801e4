#include "index/scan_engine.h"

#include <absl/cleanup/cleanup.h>

#include <latch>
#include <thread>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "common/metrics.h"
#include "index/scan/filter_parser.h"
#include "index/scan/idle_threads.h"
#include "index/scan/priority_scheduler.h"

namespace driftless {
namespace {

// A submission wakes up to this many threads, which wake the others. So it does not depend on one core that
// the host has withheld, and the event loop makes few system calls.
constexpr size_t kMaxSubmissionWakeupCount = 3;

Status validate_submission(std::span<const IndexSnapshotPointer> snapshots,
                           std::span<const IndexQuery> queries) {
  for (const IndexSnapshotPointer& snapshot : snapshots) {
    if (const SpaceId space = snapshots.front()->get_space(); snapshot->get_space() != space) {
      return make_error(ErrorCode::kSpaceMismatch, "cannot merge snapshots of spaces {} and {}",
                        format_space_id(space), format_space_id(snapshot->get_space()));
    }
  }
  for (const IndexQuery& query : queries) {
    if (query.k == 0) {
      return make_error(ErrorCode::kInvalidArgument, "k is 0; the minimum is 1");
    }
  }
  return {};
}

Error make_stop_error() {
  return {ErrorCode::kUnavailable, "the scan engine has stopped"};
}

// A new submission keeps the time in the filter parser from counting as the scheduler's queueing delay.
void resubmit_query(ScanEngine& engine, const std::shared_ptr<Submission>& original, size_t query_index,
                    Result<IndexQuery> query) {
  if (!query) {
    original->on_result(query_index, tl::unexpected(query.error()));
    return;
  }
  engine.submit(original->scope.snapshots, {std::move(*query)}, original->deadline,
                [original, query_index](size_t /*index*/, Result<IndexHits> hits) {
                  original->on_result(query_index, std::move(hits));
                });
}

}  // namespace

class ScanEngine::State {
 public:
  explicit State(const ScanEngineOptions& options)
      : instruction_set_(options.instruction_set), scheduler_(options), idle_threads_(options.thread_count) {
    DRIFTLESS_CHECK(options.thread_count > 0);
    absl::Cleanup stop_on_failure = [this] { stop(); };
    for (size_t index = 0; index < options.thread_count; ++index) {
      threads_.emplace_back([this, index] { run_worker(index); });
    }
    std::move(stop_on_failure).Cancel();
  }

  // Moves from searches unless they are refused.
  Status enqueue_searches(ScheduledSearches& searches) {
    MutexLock lock(mutex_);
    if (is_stopping_) {
      return tl::unexpected(make_stop_error());
    }
    DRIFTLESS_RETURN_IF_ERROR(scheduler_.add_searches(Clock::now(), searches));
    const auto wakeups = idle_threads_.take_threads(std::min(searches.size(), kMaxSubmissionWakeupCount));
    lock.unlock();
    IdleThreads::wake_threads(wakeups);
    return {};
  }

  Duration get_queueing_delay() const {
    const MutexLock lock(mutex_);
    return scheduler_.get_queueing_delay(Clock::now());
  }

  ScanStatistics get_statistics() const {
    const MutexLock lock(mutex_);
    return statistics_;
  }

  FilterParser& get_filter_parser() { return filter_parser_; }

  void stop() {
    filter_parser_.stop();
    {
      const MutexLock lock(mutex_);
      is_stopping_ = true;
      scheduler_.fail_all_searches(make_stop_error());
      IdleThreads::wake_threads(idle_threads_.take_threads(SIZE_MAX));
    }
    threads_.clear();
  }

 private:
  void run_worker(size_t thread_index) {
    set_thread_name("scan");
    const auto workspace = std::make_unique<ScanWorkspace>(instruction_set_);
    ScanTask task;
    TimePoint now;
    for (bool has_task = false;;) {
      MutexLock lock(mutex_);
      const TimePoint task_start_time = std::exchange(now, Clock::now());
      if (has_task) {
        statistics_.task_time += now - task_start_time;
        scheduler_.finish_task(task);
        take_statistics(*workspace);
      }
      // A callback can take a millisecond, for which no step may wait. Another thread takes the next task.
      const bool has_results = scheduler_.has_finished_searches();
      if (const Duration delay = scheduler_.get_queueing_delay(now); delay > Duration::zero()) {
        statistics_.wait_time += delay;
        ++statistics_.wait_count;
      }
      has_task = !has_results && scheduler_.take_task(now, task);
      const bool needs_another_thread =
          (has_task || has_results) && scheduler_.count_queued_searches() > idle_threads_.get_waking_count();
      ScheduledSearches finished = scheduler_.take_finished_searches();
      if (!has_task && finished.empty()) {
        if (is_stopping_) {
          return;
        }
        idle_threads_.wait_for_wakeup(thread_index, lock);
        continue;
      }
      const auto wakeups = idle_threads_.take_threads(needs_another_thread ? 1 : 0);
      lock.unlock();
      IdleThreads::wake_threads(wakeups);
      for (std::unique_ptr<ScheduledSearch>& search : finished) {
        std::exchange(search, nullptr)->deliver_result();
      }
      if (has_task) {
        task.run_work(*workspace);
      }
    }
  }

  void take_statistics(ScanWorkspace& workspace) EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto get_pair_counter = [](const std::string& kind) -> prometheus::Counter& {
      return get_counter("index_pairs_total", "Pairs of a row and a query, by how the index handled them",
                         {{"kind", kind}});
    };
    static prometheus::Counter& scanned_counter = get_pair_counter("scanned");
    static prometheus::Counter& covered_counter = get_pair_counter("covered");
    static prometheus::Counter& candidate_counter = get_pair_counter("candidate");
    const ScanStatistics counts = std::exchange(workspace.statistics, {});
    scanned_counter.Increment(static_cast<double>(counts.scanned_pair_count));
    covered_counter.Increment(static_cast<double>(counts.covered_pair_count));
    candidate_counter.Increment(static_cast<double>(counts.candidate_count));
    statistics_.scanned_pair_count += counts.scanned_pair_count;
    statistics_.covered_pair_count += counts.covered_pair_count;
    statistics_.candidate_count += counts.candidate_count;
    for (size_t stage = 0; stage < counts.stage_pair_counts.size(); ++stage) {
      statistics_.stage_pair_counts[stage] += counts.stage_pair_counts[stage];
    }
  }

  const InstructionSet instruction_set_;
  mutable Mutex mutex_;
  PriorityScheduler scheduler_ GUARDED_BY(mutex_);
  IdleThreads idle_threads_ GUARDED_BY(mutex_);
  ScanStatistics statistics_ GUARDED_BY(mutex_);
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;
  FilterParser filter_parser_;
};

ScanEngine::ScanEngine(const ScanEngineOptions& options) : state_(std::make_unique<State>(options)) {}

ScanEngine::~ScanEngine() {
  stop();
}

void ScanEngine::submit(std::vector<IndexSnapshotPointer> snapshots, std::vector<IndexQuery> queries,
                        TimePoint deadline, QueryCallback on_result) {
  const auto submission = std::make_shared<Submission>(
      Submission{SearchScope(std::move(snapshots)), Clock::now(), deadline, std::move(on_result)});
  Status status = validate_submission(submission->scope.snapshots, queries);
  ScheduledSearches searches;
  for (size_t index = 0; index < queries.size(); ++index) {
    if (!status) {
      submission->on_result(index, tl::unexpected(status.error()));
    } else if (FilterParser::has_long_unparsed_filter(queries[index])) {
      state_->get_filter_parser().submit_query(
          std::move(queries[index]), deadline,
          std::bind_front(resubmit_query, std::ref(*this), submission, index));
    } else {
      searches.push_back(std::make_unique<ScheduledSearch>(submission, index, std::move(queries[index])));
    }
  }
  if (status = state_->enqueue_searches(searches); !status) {
    for (const std::unique_ptr<ScheduledSearch>& search : searches) {
      submission->on_result(search->query_index, tl::unexpected(status.error()));
    }
  }
}

ScanResult ScanEngine::search(std::vector<IndexSnapshotPointer> snapshots, std::vector<IndexQuery> queries) {
  std::vector<Result<IndexHits>> results(queries.size());
  const auto unfinished = std::make_shared<std::latch>(std::ssize(queries));
  submit(std::move(snapshots), std::move(queries), TimePoint::max(),
         [&results, unfinished](size_t query_index, Result<IndexHits> hits) {
           results[query_index] = std::move(hits);
           unfinished->count_down();
         });
  unfinished->wait();
  std::vector<IndexHits> hits;
  for (Result<IndexHits>& result : results) {
    DRIFTLESS_RETURN_IF_ERROR(result);
    hits.push_back(std::move(*result));
  }
  return hits;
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
