#include "index/scan/scheduler.h"

#include <algorithm>

namespace driftless {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Limits the memory of the searches in progress.
constexpr size_t kMaxOrdinaryCount = 384;
constexpr size_t kMaxWaitingCount = 16384;

constexpr WorkCost kMaxStepCost = microseconds(300);

// The allowance of a search. The work of the bounds is not charged, because an exhaustive scan limits it.
constexpr WorkCost kBaseAllowance = milliseconds(3);
// Covers a filter that reads a posting for every row, and then compares as many rows as a search ever lists.
constexpr std::chrono::duration<double, std::nano> kRowAllowance{1.5};
// Covers a filter's lookups in the attribute tables of one shard, however few rows it has.
constexpr WorkCost kShardAllowance = microseconds(200);
// Covers encoding the hit and reading its text.
constexpr WorkCost kHitCost = microseconds(8);
constexpr WorkCost kFilterByteCost{50};

// A search's steps are ordered as if it had arrived later by its cost so far, divided by this.
constexpr int kCostPerStepDelay = 4;
// Beyond its allowance divided by this, each of its steps waits for all that are queued.
constexpr int kAllowancePerPrecedence = 4;

constexpr Duration kAbandonmentCheckInterval = milliseconds(1);

std::optional<Error> check_abandonment(const ScheduledSearch& search, TimePoint now) {
  // Half of the time is left for the search's own work, or for another replica.
  if (const TimePoint arrival_time = search.submission->arrival_time;
      search.is_expensive() && now - arrival_time > (search.search->query.refusal_time - arrival_time) /
                                                        (search.account.has_run ? 1 : 2)) {
    return Error{ErrorCode::kOverloaded, "an expensive search cannot end before its deadline"};
  }
  if (now > search.submission->deadline) {
    return Error{ErrorCode::kTimeout, "the deadline passed before the scan ended"};
  }
  if (const auto& flag = search.search->query.is_cancelled; flag && flag->load(std::memory_order_relaxed)) {
    return Error{ErrorCode::kTimeout, "the scan was cancelled"};
  }
  return std::nullopt;
}

WorkCost estimate_hit_cost(const Search& search) {
  return kHitCost * std::min<int64_t>(search.query.k, search.row_count);
}

// Returns the cost of parsing the filter and of returning the hits.
WorkCost estimate_fixed_cost(const Search& search) {
  return estimate_hit_cost(search) +
         kFilterByteCost * (search.query.filter_text ? std::ssize(*search.query.filter_text) : 0);
}

// Many hits load the text readers and the gateway, however large the shards are.
WorkCost compute_allowance(const Search& search, size_t shard_count) {
  if (estimate_hit_cost(search) > kBaseAllowance) {
    return kBaseAllowance;
  }
  return kBaseAllowance + kShardAllowance * shard_count +
         std::chrono::round<WorkCost>(kRowAllowance * search.row_count);
}

}  // namespace

ScheduledSearch::ScheduledSearch(std::shared_ptr<Submission> owner, size_t index, IndexQuery query)
    : submission(std::move(owner)),
      query_index(index),
      search(Search::create(std::move(query), submission->scope)),
      account{compute_allowance(*search, submission->scope.snapshots.size())} {}

void ScheduledSearch::deliver_result() {
  error = error ? error : search->error;
  submission->on_result(query_index, error ? tl::unexpected(*error) : search->collector.make_hits());
}

void ScanTask::run_work(ScanWorkspace& workspace) {
  step_cost = {};
  step_owner->search->run_step(step_cost, kMaxStepCost, workspace);
  exempt_cost = std::exchange(step_owner->search->exempt_cost, {});
}

Duration Scheduler::get_queueing_delay(TimePoint now) const {
  const auto step = std::ranges::find_if(
      steps_, [](const ScheduledSearch* search) { return !search->has_started && !search->is_expensive(); });
  if (step != steps_.end()) {
    return now - (*step)->submission->arrival_time;
  }
  return waiting_.empty() ? Duration::zero() : now - waiting_.front()->submission->arrival_time;
}

Status Scheduler::check_capacity(TimePoint now) const {
  if (const Duration delay = get_queueing_delay(now);
      delay > options_.max_queueing_delay || waiting_.size() >= kMaxWaitingCount) {
    return make_error(ErrorCode::kOverloaded, "{} queries have been waiting for a scan for up to {} ms",
                      waiting_.size(), delay / milliseconds(1));
  }
  return {};
}

void Scheduler::add_search(std::unique_ptr<ScheduledSearch> search) {
  waiting_.push_back(std::move(search));
}

bool Scheduler::take_task(TimePoint now, ScanTask& task) {
  fail_abandoned_searches(now);
  while (!waiting_.empty() && count_active_ordinary_searches() < kMaxOrdinaryCount) {
    admit_search(now);
  }
  expensive_.select_runnable_accounts(now, count_active_ordinary_searches());
  const auto step =
      std::ranges::find_if(steps_, [](const ScheduledSearch* search) { return search->account.is_runnable; });
  if (step == steps_.end()) {
    return false;
  }
  (*step)->has_started = true;
  task.step_owner = *step;
  steps_.erase(step);
  return true;
}

void Scheduler::admit_search(TimePoint now) {
  ScheduledSearch& search = *active_.emplace_back(std::move(waiting_.front()));
  waiting_.pop_front();
  search.error = check_abandonment(search, now);
  charge_search(search, estimate_fixed_cost(*search.search));
  advance_search(search);
}

void Scheduler::finish_task(const ScanTask& task) {
  ScheduledSearch& search = *task.step_owner;
  search.has_step = false;
  record_work(search, task.step_cost + (search.is_expensive() ? task.exempt_cost : WorkCost::zero()));
}

void Scheduler::record_work(ScheduledSearch& search, WorkCost cost) {
  if (search.is_expensive()) {
    spend_expensive_budget(cost);
  }
  charge_search(search, cost);
  advance_search(search);
}

void Scheduler::spend_expensive_budget(WorkCost cost) {
  if (count_active_ordinary_searches() > 0) {
    expensive_.spend_budget(cost);
  }
}

void Scheduler::charge_search(ScheduledSearch& search, WorkCost cost) {
  const bool was_expensive = search.is_expensive();
  search.account.cost += cost;
  if (was_expensive || !search.is_expensive()) {
    return;
  }
  if (const Status status = expensive_.add_account(search.account); !status) {
    set_error(search, status.error());
  }
}

void Scheduler::queue_step(ScheduledSearch& search) {
  search.has_step = true;
  search.step_order = search.submission->arrival_time + search.account.cost / kCostPerStepDelay;
  if (search.account.cost > search.account.allowance / kAllowancePerPrecedence && !steps_.empty()) {
    search.step_order = std::max(search.step_order, steps_.back()->step_order);
  }
  steps_.insert(std::ranges::upper_bound(steps_, search.step_order, {}, &ScheduledSearch::step_order),
                &search);
}

void Scheduler::advance_search(ScheduledSearch& search) {
  if (search.has_step) {
    return;
  }
  const bool has_failed = search.error || search.search->error;
  if (!has_failed && search.search->needs_step()) {
    queue_step(search);
    return;
  }
  const auto position = std::ranges::find(active_, &search, &std::unique_ptr<ScheduledSearch>::get);
  finished_.push_back(std::move(*position));
  active_.erase(position);
  expensive_.remove_account(search.account);
  if (search.is_expensive() && !search.error) {
    spend_expensive_budget(estimate_fixed_cost(*search.search));
  }
}

void Scheduler::set_error(ScheduledSearch& search, Error error) {
  if (search.error) {
    return;
  }
  search.error = std::move(error);
  if (std::erase(steps_, &search) > 0) {
    search.has_step = false;
  }
}

void Scheduler::fail_searches(absl::FunctionRef<std::optional<Error>(const ScheduledSearch&)> get_error) {
  // Backwards, because advance_search may erase the element.
  for (size_t index = active_.size(); index-- > 0;) {
    ScheduledSearch& search = *active_[index];
    if (std::optional<Error> error = get_error(search)) {
      set_error(search, std::move(*error));
      advance_search(search);
    }
  }
}

void Scheduler::fail_abandoned_searches(TimePoint now) {
  if (now >= next_abandonment_check_time_) {
    next_abandonment_check_time_ = now + kAbandonmentCheckInterval;
    fail_searches([&](const ScheduledSearch& search) { return check_abandonment(search, now); });
  }
}

void Scheduler::fail_all_searches(const Error& error) {
  std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(active_));
  fail_searches([&](const ScheduledSearch&) { return error; });
}

}  // namespace driftless
