#include "index/scan_engine.h"

#include <condition_variable>
#include <future>
#include <thread>

#include "common/thread_pool.h"
#include "index/scan/scan_round.h"

namespace driftless {
namespace {

// A round takes no further submission once it has this many queries.
constexpr size_t kRoundQueryCount = 192;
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
  struct RunningRound {
    RunningRound(std::vector<Submission> submissions, const Kernels& kernels)
        : round(std::move(submissions), kernels), unfinished_task_count(round.get_task_count()) {}

    ScanRound round;
    std::atomic<size_t> next_task = 0;
    std::atomic<size_t> unfinished_task_count;
  };

  Duration compute_queueing_delay() const {
    return waiting_.empty() ? Duration::zero() : Clock::now() - waiting_.front().arrival_time;
  }

  void run_worker() {
    set_thread_name("scan");
    while (const std::shared_ptr<RunningRound> running = wait_for_round()) {
      for (size_t task = running->next_task++; task < running->round.get_task_count();
           task = running->next_task++) {
        running->round.run_task(task);
        if (--running->unfinished_task_count == 0) {
          running->round.deliver_results();
        }
      }
    }
  }

  // Returns a round with a task left to take, or null after stop().
  std::shared_ptr<RunningRound> wait_for_round() {
    std::unique_lock lock(mutex_);
    while (true) {
      if (auto running = current_round_.lock();
          running && running->next_task < running->round.get_task_count()) {
        return running;
      }
      if (stopping_) {
        return nullptr;
      }
      if (!waiting_.empty() && !is_forming_round_) {
        return form_round(lock);
      }
      work_available_.wait(lock);
    }
  }

  std::shared_ptr<RunningRound> form_round(std::unique_lock<std::mutex>& lock) {
    std::vector<Submission> admitted;
    std::vector<Submission> expired;
    const TimePoint now = Clock::now();
    for (size_t query_count = 0; !waiting_.empty() && query_count < kRoundQueryCount; waiting_.pop_front()) {
      Submission& submission = waiting_.front();
      waiting_query_count_ -= submission.queries.size();
      query_count += submission.deadline < now ? 0 : submission.queries.size();
      (submission.deadline < now ? expired : admitted).push_back(std::move(submission));
    }
    is_forming_round_ = true;
    lock.unlock();
    for (Submission& submission : expired) {
      submission.on_result(make_error(ErrorCode::kTimeout, "the deadline passed before the scan began"));
    }
    auto running = std::make_shared<RunningRound>(std::move(admitted), get_kernels(options_.instruction_set));
    lock.lock();
    is_forming_round_ = false;
    current_round_ = running;
    if (running->round.get_task_count() > 1 || !waiting_.empty()) {
      work_available_.notify_all();
    }
    return running;
  }

  const ScanEngineOptions options_;
  mutable std::mutex mutex_;  // Guards the members below, except threads_.
  std::condition_variable work_available_;
  std::deque<Submission> waiting_;
  size_t waiting_query_count_ = 0;
  std::weak_ptr<RunningRound> current_round_;
  bool is_forming_round_ = false;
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

void ScanEngine::stop() {
  state_->stop();
}

}  // namespace driftless
