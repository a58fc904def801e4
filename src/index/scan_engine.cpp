#include "index/scan_engine.h"

#include <condition_variable>
#include <future>
#include <thread>

#include "common/thread_pool.h"
#include "index/scan/scan_round.h"

namespace driftless {
namespace {

// A round takes no further submission once it has this many queries.
constexpr size_t kRoundQueryCount = 256;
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

// Submissions wait until a thread finds no task left to take, and then form the next round together. So
// rounds hold one submission when the engine is idle, and grow with the load.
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
  // The tasks of one phase of a round.
  struct Phase {
    bool has_untaken_task() const { return next_task < tasks.size(); }

    std::shared_ptr<ScanRound> round;
    std::vector<ScanTask> tasks;
    std::atomic<size_t> next_task = 0;
    std::atomic<size_t> finished_task_count = 0;
  };

  Duration compute_queueing_delay() const {
    return waiting_.empty() ? Duration::zero() : Clock::now() - waiting_.front().arrival_time;
  }

  void run_worker() {
    set_thread_name("scan");
    ScanWorkspace workspace(get_kernels(options_.instruction_set));
    while (const std::shared_ptr<Phase> phase = wait_for_phase(workspace)) {
      for (size_t task = 0; (task = phase->next_task++) < phase->tasks.size();) {
        phase->tasks[task](workspace);
        if (++phase->finished_task_count == phase->tasks.size()) {
          advance_round(phase->round);
        }
      }
    }
  }

  // Returns a phase with a task left to take, or null once stop() has been called and no round needs help.
  std::shared_ptr<Phase> wait_for_phase(ScanWorkspace& workspace) {
    std::unique_lock lock(mutex_);
    take_statistics(workspace);
    while (true) {
      if (current_phase_ && current_phase_->has_untaken_task()) {
        return current_phase_;
      }
      if (current_phase_) {
        // Destroying a round may release segments and layouts, which must not hold up submissions.
        std::shared_ptr<Phase> taken_phase = std::move(current_phase_);
        lock.unlock();
        taken_phase.reset();
        lock.lock();
        continue;
      }
      if (!is_preparing_round_ && stopping_) {
        return nullptr;
      }
      if (!is_preparing_round_ && !waiting_.empty()) {
        start_round(lock);
      } else {
        work_available_.wait(lock);
      }
    }
  }

  void take_statistics(ScanWorkspace& workspace) {
    statistics_.scanned_pair_count += std::exchange(workspace.scanned_pair_count, 0);
    statistics_.covered_pair_count += std::exchange(workspace.covered_pair_count, 0);
    statistics_.candidate_count += std::exchange(workspace.candidate_count, 0);
    for (size_t stage = 0; stage < kStageCount; ++stage) {
      statistics_.stage_pair_counts[stage] +=
          kLaneCount * std::exchange(workspace.filter.block_pair_counts[stage], 0);
    }
  }

  // Starts the next phase of round, or delivers its results. Requires that the previous phase has finished.
  void advance_round(const std::shared_ptr<ScanRound>& round) {
    if (round->is_in_last_phase()) {
      round->deliver_results();
      return;
    }
    auto phase = std::make_shared<Phase>(round, round->plan_next_phase());
    if (phase->tasks.empty()) {
      phase->tasks.emplace_back([](ScanWorkspace&) {});
    }
    const std::lock_guard lock(mutex_);
    current_phase_ = phase;
    is_preparing_round_ = !round->is_in_last_phase();
    if (phase->tasks.size() > 1 || !waiting_.empty() || stopping_) {
      work_available_.notify_all();
    }
  }

  void start_round(std::unique_lock<std::mutex>& lock) {
    std::vector<Submission> admitted;
    std::vector<Submission> expired;
    const TimePoint now = Clock::now();
    for (size_t query_count = 0; !waiting_.empty() && query_count < kRoundQueryCount; waiting_.pop_front()) {
      Submission& submission = waiting_.front();
      waiting_query_count_ -= submission.queries.size();
      query_count += submission.deadline < now ? 0 : submission.queries.size();
      (submission.deadline < now ? expired : admitted).push_back(std::move(submission));
    }
    is_preparing_round_ = true;
    lock.unlock();
    for (Submission& submission : expired) {
      submission.on_result(make_error(ErrorCode::kTimeout, "the deadline passed before the scan began"));
    }
    advance_round(std::make_shared<ScanRound>(std::move(admitted), get_kernels(options_.instruction_set)));
    lock.lock();
  }

  const ScanEngineOptions options_;
  mutable std::mutex mutex_;  // Guards the members below, except threads_.
  std::condition_variable work_available_;
  std::deque<Submission> waiting_;
  size_t waiting_query_count_ = 0;
  std::shared_ptr<Phase> current_phase_;
  bool is_preparing_round_ = false;  // From the start of a round until its last phase begins.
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
