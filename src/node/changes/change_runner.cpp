#include "node/changes/change_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/concurrency/pacer.h"
#include "common/concurrency/search_precedence.h"
#include "common/metrics.h"
#include "node/changes/indexed_matches.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPollInterval{200};
// Between a shard's large steps, while the node is short of memory or disk space.
constexpr milliseconds kThrottledStepInterval{1000};
constexpr size_t kMaxUnthrottledStepCount = 8;
// The index follows the store by one batch of entries.
constexpr milliseconds kIndexWaitInterval{1};
// The shard's later writes wait while its first step is planned.
constexpr milliseconds kFirstListingTimeout{50};
// The gateway repeats a start that it has no reply to, and each one is logged with its first step.
constexpr size_t kMaxFirstStepDocumentBytes = size_t{2} << 20;
// One step is replicated and stored while the previous one is indexed.
constexpr size_t kMaxPendingLargeStepCount = 3;
// No step follows a larger one until that is applied. A replica applies waiting entries together, and would
// look stalled meanwhile.
constexpr size_t kMaxPipelinedStepBytes = size_t{4} << 20;
// A smaller step that ends its change does not count. Those of a full queue equal one large step.
constexpr size_t kMaxSmallStepPassageCount = 128;
constexpr size_t kMaxSmallStepBytes = size_t{16} << 10;
constexpr size_t kMaxSmallStepCostBytes = size_t{64} << 10;
constexpr size_t kScannedVersionCount = 65536;
// A shard takes a small step after this time even without a turn. A gateway gives up after 10 s without one.
constexpr milliseconds kMaxTurnWait{2000};
// Of a paced step, on all replicas.
constexpr milliseconds kPacedStepProcessorTime{20};
// One step without a turn on each replica of a node adds up to at most this many paced steps.
constexpr size_t kMaxUnscheduledStepCount = 32;

StepLimits get_paced_step_limits() {
  return {.passage_count = 512, .text_bytes = size_t{128} << 10, .cost_bytes = size_t{128} << 10};
}

// For a step without a turn. All shards may take one at once, and share the apply queues of their nodes.
StepLimits compute_unscheduled_step_limits(size_t replica_count) {
  const auto scale_limit = [replica_count](size_t limit) {
    return std::clamp<size_t>(limit * kMaxUnscheduledStepCount / std::max<size_t>(replica_count, 1), 1,
                              limit);
  };
  // A lower cost_bytes would lower the cost at which the applier rejects the step too.
  StepLimits limits = get_paced_step_limits();
  limits.passage_count = scale_limit(limits.passage_count);
  limits.text_bytes = scale_limit(limits.text_bytes);
  return limits;
}

bool has_blocked_writes(const ReplicaData& data) {
  return data.store->get_change_cache().get_blocked_documents().has_unplanned_keys();
}

void wait_for_step_budget() {
  static prometheus::Counter& counter = get_counter(
      "node_paced_change_steps_total", "Steps of changes by filter that have yielded to searches");
  counter.Increment();
  Pacer::get_instance().wait_for_budget(WorkPriority::kBulkWrite, kPacedStepProcessorTime,
                                        Clock::now() + kMaxTurnWait / 4);
}

std::string encode_record(proto::FilterChangeRecord record) {
  proto::LogRecord entry;
  *entry.mutable_filter_change() = std::move(record);
  return entry.SerializeAsString();
}

Result<proto::FilterChangeStep> plan_first_step(const ReplicaData& data,
                                                const proto::FilterChangeRecord& record,
                                                size_t replica_count) {
  const auto view = create_shard_view(data);
  DRIFTLESS_RETURN_IF_ERROR(view);
  const proto::ShardState& state = (*view)->get_state();
  Result<ChangeQueue> queue = ChangeQueue::load(**view, data.store->get_change_cache(), state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  DRIFTLESS_RETURN_IF_ERROR(queue->add_change(record.change_id(), record.start()));
  const ChangeRule& rule = *queue->get_changes().back().rule;
  ChangeCandidates candidates{.end_version = state.last_version(), .listed_version = state.last_version()};
  if (rule.get_document_id().empty()) {
    if (!state.filter_changes().empty()) {
      return make_error(ErrorCode::kConflict, "an earlier change is running");
    }
    auto matches = list_indexed_matches(data, rule.get_filter(), Clock::now() + kFirstListingTimeout);
    DRIFTLESS_RETURN_IF_ERROR(matches);
    if (matches->position < LogPosition{state.applied_position()}) {
      return make_error(ErrorCode::kConflict, "the index is behind the store");
    }
    candidates.versions = std::move(matches->versions);
  }
  StepLimits limits = compute_unscheduled_step_limits(replica_count);
  limits.max_document_text_bytes = kMaxFirstStepDocumentBytes;
  Result<StepPlan> plan = plan_step(**view, *queue, data.store->get_change_cache(),
                                    queue->get_changes().size() - 1, candidates, {}, limits);
  DRIFTLESS_RETURN_IF_ERROR(plan);
  if (plan->step.omits_document()) {
    return make_error(ErrorCode::kTooLarge, "a document is too large for the first step");
  }
  return std::move(plan->step);
}

}  // namespace

std::string encode_filter_change(const ReplicaData& data, proto::FilterChangeRecord record,
                                 size_t replica_count) {
  if (record.has_start()) {
    // After an error, the ChangeRunner takes that step.
    if (Result<proto::FilterChangeStep> step = plan_first_step(data, record, replica_count)) {
      *record.mutable_start()->mutable_first_step() = std::move(*step);
    }
  }
  return encode_record(std::move(record));
}

ChangeRunner::ChangeRunner(ReplicaHost& host, EventLoop& loop, const KeyReplica& keys, size_t thread_count)
    : host_(host),
      loop_(loop),
      keys_(keys),
      max_large_step_count_(thread_count + kMaxPendingLargeStepCount - 1),
      planners_("change-plan", thread_count) {
  loop_.post_after(kPollInterval, [this] { poll_shards(); });
}

void ChangeRunner::poll_shards() {
  for (const ReplicaDriver* driver : host_.list_replicas()) {
    continue_changes(driver->get_shard());
  }
  loop_.post_after(kPollInterval, [this] { poll_shards(); });
}

bool ChangeRunner::is_throttled(ShardId shard, const ShardRun& run) const {
  if (run.large_step_count < kMaxUnthrottledStepCount ||
      Clock::now() >= run.large_step_time + kThrottledStepInterval || !host_.should_throttle_changes()) {
    return false;
  }
  const ReplicaDataPointer data = host_.find_data(shard);
  return data && !has_blocked_writes(*data);
}

// A step that cannot commit does not keep the turn.
bool ChangeRunner::is_turn_taken() const {
  return std::ranges::any_of(runs_, [now = Clock::now()](const auto& entry) {
    const ShardRun& run = entry.second;
    return run.has_turn && (run.is_planning || now < run.large_step_time + kMaxTurnWait);
  });
}

// Nor does it count here.
bool ChangeRunner::has_step_capacity() const {
  const TimePoint now = Clock::now();
  size_t step_count = 0;
  for (const auto& [shard, run] : runs_) {
    step_count += size_t{run.is_planning} +
                  (now < run.large_step_time + kMaxTurnWait ? run.pending_large_step_count : 0);
  }
  return step_count < max_large_step_count_;
}

void ChangeRunner::end_turn(ShardRun& run) {
  run.has_turn &= run.pending_step_count > 0;
  std::multimap<TimePoint, ShardId> waiting_shards;
  for (const auto& [shard, other_run] : runs_) {
    if (&other_run != &run && !other_run.has_failed) {
      waiting_shards.emplace(other_run.large_step_time, shard);
    }
  }
  for (auto entry = waiting_shards.begin();
       entry != waiting_shards.end() &&
       (is_serving_searches(Clock::now()) ? !is_turn_taken() : has_step_capacity());
       ++entry) {
    continue_changes(entry->second);
  }
}

void ChangeRunner::continue_changes(ShardId shard) {
  if (const auto found = runs_.find(shard); found != runs_.end()) {
    const ShardRun& run = found->second;
    const bool is_over = run.has_failed || run.plan.is_exhausted;
    if (run.is_planning ||
        (is_over ? run.pending_step_count > 0 : run.pending_large_step_count >= kMaxPendingLargeStepCount)) {
      return;
    }
    if (is_over) {
      runs_.erase(found);
    } else if (is_throttled(shard, run)) {
      return;
    }
  }
  const ReplicaDriver* driver = host_.find_replica(shard);
  const auto state = driver != nullptr && driver->is_primary() && driver->get_data()
                         ? driver->get_data()->store->share_state()
                         : nullptr;
  if (!state || state->filter_changes().empty()) {
    std::erase_if(runs_,
                  [&](const auto& run) { return run.first == shard && run.second.pending_step_count == 0; });
    return;
  }
  ShardRun& run = runs_[shard];
  // The first step of a change does not wait, nor do those that writes wait for.
  const bool may_wait = !has_blocked_writes(*driver->get_data());
  const bool has_started = state->filter_changes(0).cursor() != 0;
  const bool is_paced = may_wait && has_started && is_serving_searches(Clock::now());
  const bool lacks_turn =
      is_paced ? run.pending_step_count > 0 || is_turn_taken()
               : may_wait && (has_started || run.pending_large_step_count > 0) && !has_step_capacity();
  if (lacks_turn && (run.pending_step_count > 0 || Clock::now() < run.large_step_time + kMaxTurnWait)) {
    return;
  }
  StepLimits limits = is_paced ? get_paced_step_limits() : StepLimits();
  if (lacks_turn || (may_wait && !has_started && !has_step_capacity())) {
    limits = compute_unscheduled_step_limits(host_.list_replicas().size());
  }
  run.has_turn |= is_paced;
  run.is_planning = true;
  planners_.submit(
      [this, shard, data = driver->get_data(), plan = std::move(run.plan),
       is_disk_full = host_.is_disk_full(shard), is_paced, limits]() mutable {
        if (is_paced) {
          wait_for_step_budget();
        }
        Result<std::optional<PlannedStep>> result = plan_next_step(*data, plan, is_disk_full, limits);
        loop_.post([this, shard, plan = std::move(plan), result = std::move(result)]() mutable {
          propose_step(shard, std::move(plan), std::move(result));
        });
      },
      FlowId{to_underlying(shard)});
}

std::optional<ChangeRunner::PlannedStep> ChangeRunner::plan_revocation(const proto::ShardState& state) const {
  for (const proto::FilterChangeProgress& progress : state.filter_changes()) {
    if (progress.has_origin() && !keys_.read_table([&](const KeyTable& table) {
          return table.accepts_caller(progress.origin().key_name());
        })) {
      proto::FilterChangeRecord record;
      record.set_change_id(progress.change_id());
      record.mutable_revocation();
      return PlannedStep{encode_record(std::move(record))};
    }
  }
  return std::nullopt;
}

Result<std::optional<ChangeRunner::PlannedStep>> ChangeRunner::plan_next_step(
    const ReplicaData& data, Plan& plan, bool is_disk_full, const StepLimits& limits) const {
  const auto view = create_shard_view(data);
  DRIFTLESS_RETURN_IF_ERROR(view);
  const proto::ShardState& state = (*view)->get_state();
  if (std::optional<PlannedStep> revocation = plan_revocation(state)) {
    plan.is_exhausted = true;
    return revocation;
  }
  ChangeCache& cache = data.store->get_change_cache();
  Result<ChangeQueue> queue = ChangeQueue::load(**view, cache, state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  if (plan.change_ids.empty()) {
    for (const proto::FilterChangeProgress& progress : state.filter_changes()) {
      plan.change_ids.push_back(progress.change_id());
    }
    plan.listing_position = LogPosition{state.applied_position()};
  }
  const std::optional<size_t> change_index = queue->choose_next_change(plan.planned_ids);
  const auto is_next_in_plan = [&](const std::string& change_id) {
    return plan.change_id.empty() ? std::ranges::count(plan.change_ids, change_id) != 0
                                  : plan.change_id == change_id;
  };
  if (!change_index || !is_next_in_plan(queue->get_changes()[*change_index].progress.change_id())) {
    plan.is_exhausted = true;
    return std::nullopt;
  }
  RunningChange& change = queue->get_changes()[*change_index];
  if (is_disk_full && change.rule->is_update() && !change.rule->marks_deletes() &&
      !has_blocked_writes(data)) {
    return make_error(ErrorCode::kOverloaded, "the update waits for disk space");
  }
  if (plan.change_id.empty()) {
    plan.change_id = change.progress.change_id();
    plan.cursor = change.progress.cursor();
    plan.candidates = {};
  }
  change.progress.set_cursor(plan.cursor);
  if (change.rule->get_document_id().empty() && plan.candidates.end_version <= plan.cursor) {
    if (auto matches = list_indexed_matches(data, change.rule->get_filter(), TimePoint::max()); !matches) {
      Result<ChangeCandidates> scanned = scan_candidates(**view, change, kScannedVersionCount);
      DRIFTLESS_RETURN_IF_ERROR(scanned);
      plan.candidates = std::move(*scanned);
    } else if (matches->position < plan.listing_position) {
      return std::nullopt;
    } else {
      const Version start_version = change.progress.start_version();
      plan.candidates = {std::move(matches->versions), start_version, start_version};
    }
  }
  std::vector<std::string> blocked_keys = cache.get_blocked_documents().take_unplanned_keys();
  Result<StepPlan> planned =
      plan_step(**view, *queue, cache, *change_index, plan.candidates, blocked_keys, limits);
  const size_t blocked_key_count = planned ? planned->blocked_key_count : 0;
  cache.get_blocked_documents().return_unplanned_keys(std::span(blocked_keys).subspan(blocked_key_count));
  blocked_keys.resize(blocked_key_count);
  DRIFTLESS_RETURN_IF_ERROR(planned);
  plan.cursor = planned->step.end_cursor();
  const bool is_last = plan.cursor >= change.progress.start_version();
  proto::FilterChangeRecord record;
  record.set_change_id(plan.change_id);
  *record.mutable_step() = std::move(planned->step);
  if (is_last) {
    plan.planned_ids.push_back(std::exchange(plan.change_id, {}));
  }
  std::string payload = encode_record(std::move(record));
  // The size of a named document is unknown.
  const bool is_large = !is_last || !change.rule->get_document_id().empty() ||
                        plan.candidates.versions.size() > kMaxSmallStepPassageCount ||
                        payload.size() > kMaxSmallStepBytes || planned->cost_bytes > kMaxSmallStepCostBytes;
  const size_t weight = payload.size() + planned->cost_bytes > kMaxPipelinedStepBytes
                            ? kMaxPendingLargeStepCount
                            : size_t{is_large};
  return PlannedStep{std::move(payload), weight, std::move(blocked_keys)};
}

void ChangeRunner::propose_step(ShardId shard, Plan plan, Result<std::optional<PlannedStep>> result) {
  ShardRun& run = runs_.at(shard);
  run.plan = std::move(plan);
  run.is_planning = false;
  ReplicaDriver* driver = host_.find_replica(shard);
  if (!result || driver == nullptr) {
    if (!result && result.error().code != ErrorCode::kOverloaded) {
      spdlog::warn("shard {}: a change by filter waits: {}", to_underlying(shard), result.error().message);
    }
    run.has_failed = true;
    end_turn(run);
    return;
  }
  std::optional<PlannedStep>& step = *result;
  if (!step) {
    end_turn(run);
    loop_.post_after(kIndexWaitInterval, [this, shard] { continue_changes(shard); });
    return;
  }
  ++run.pending_step_count;
  run.pending_large_step_count += step->large_step_weight;
  if (step->large_step_weight != 0) {
    ++run.large_step_count;
    run.large_step_time = Clock::now();
  }
  std::string payload = std::move(step->payload);
  driver->propose(std::move(payload), TimePoint::max(),
                  [this, shard, step = std::move(*step)](const WriteOutcome& outcome) mutable {
                    // The driver may be iterating over its writes.
                    loop_.post([this, shard, step = std::move(step),
                                status = outcome.map([](const auto& /*versions*/) {})] {
                      finish_step(shard, step, status);
                    });
                  });
  continue_changes(shard);
}

void ChangeRunner::finish_step(ShardId shard, const PlannedStep& step, const Status& status) {
  if (const ReplicaDataPointer data = host_.find_data(shard)) {
    data->store->get_change_cache().get_blocked_documents().release_keys(step.blocked_keys);
  }
  ShardRun& run = runs_.at(shard);
  --run.pending_step_count;
  run.pending_large_step_count -= step.large_step_weight;
  run.has_failed |= !status;
  end_turn(run);
  // A step that was out of date is planned again at once. Any other failure waits for the timer.
  if (status || status.error().code == ErrorCode::kConflict) {
    continue_changes(shard);
  }
}

}  // namespace driftless
