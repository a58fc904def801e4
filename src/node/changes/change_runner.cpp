#include "node/changes/change_runner.h"

#include <spdlog/spdlog.h>

#include "node/changes/indexed_matches.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPollInterval{200};
// The index follows the store by one batch of entries.
constexpr milliseconds kIndexWaitInterval{1};
// The shard's later writes wait while its first step is planned.
constexpr milliseconds kFirstListingTimeout{50};
// One step is replicated and stored while the previous one is indexed.
constexpr size_t kMaxPendingStepCount = 3;
constexpr size_t kScannedVersionCount = 65536;

std::string encode_record(proto::FilterChangeRecord record) {
  proto::LogRecord entry;
  *entry.mutable_filter_change() = std::move(record);
  return entry.SerializeAsString();
}

Result<proto::FilterChangeStep> plan_first_step(const ReplicaData& data,
                                                const proto::FilterChangeRecord& record) {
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
  return plan_step(**view, *queue, queue->get_changes().size() - 1, candidates, {});
}

}  // namespace

std::string encode_filter_change(const ReplicaData& data, proto::FilterChangeRecord record) {
  if (record.has_start()) {
    // After an error, the ChangeRunner takes that step.
    if (Result<proto::FilterChangeStep> step = plan_first_step(data, record)) {
      *record.mutable_start()->mutable_first_step() = std::move(*step);
    }
  }
  return encode_record(std::move(record));
}

ChangeRunner::ChangeRunner(ReplicaHost& host, EventLoop& loop, size_t thread_count)
    : host_(host), loop_(loop), planners_("change-plan", thread_count) {
  loop_.post_after(kPollInterval, [this] { poll_shards(); });
}

void ChangeRunner::poll_shards() {
  for (const ReplicaDriver* driver : host_.list_replicas()) {
    continue_changes(driver->get_shard());
  }
  loop_.post_after(kPollInterval, [this] { poll_shards(); });
}

void ChangeRunner::continue_changes(ShardId shard) {
  if (const auto found = runs_.find(shard); found != runs_.end()) {
    const ShardRun& run = found->second;
    const bool is_over = run.has_failed || run.plan.is_exhausted;
    if (run.is_planning || run.pending_step_count >= (is_over ? 1 : kMaxPendingStepCount)) {
      return;
    }
    if (is_over) {
      runs_.erase(found);
    }
  }
  const ReplicaDriver* driver = host_.find_replica(shard);
  if (driver == nullptr || !driver->is_primary() || !driver->get_data() ||
      driver->get_data()->store->get_state().filter_changes().empty()) {
    std::erase_if(runs_,
                  [&](const auto& run) { return run.first == shard && run.second.pending_step_count == 0; });
    return;
  }
  ShardRun& run = runs_[shard];
  run.is_planning = true;
  planners_.submit(
      [this, shard, data = driver->get_data(), plan = std::move(run.plan)]() mutable {
        Result<std::optional<std::string>> payload = plan_next_step(*data, plan);
        loop_.post([this, shard, plan = std::move(plan), payload = std::move(payload)]() mutable {
          propose_step(shard, std::move(plan), std::move(payload));
        });
      },
      FlowId{to_underlying(shard)});
}

Result<std::optional<std::string>> ChangeRunner::plan_next_step(const ReplicaData& data, Plan& plan) {
  const auto view = create_shard_view(data);
  DRIFTLESS_RETURN_IF_ERROR(view);
  const proto::ShardState& state = (*view)->get_state();
  ChangeCache& cache = data.store->get_change_cache();
  Result<ChangeQueue> queue = ChangeQueue::load(**view, cache, state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  const size_t change_index = queue->choose_next_change();
  if (state.filter_changes().empty() ||
      (!plan.change_id.empty() &&
       plan.change_id != queue->get_changes()[change_index].progress.change_id())) {
    plan.is_exhausted = true;
    return std::nullopt;
  }
  RunningChange& change = queue->get_changes()[change_index];
  if (plan.change_id.empty()) {
    plan = {.change_id = change.progress.change_id(),
            .cursor = change.progress.cursor(),
            .listing_position = LogPosition{state.applied_position()}};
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
  Result<proto::FilterChangeStep> step =
      plan_step(**view, *queue, change_index, plan.candidates, cache.take_blocked_ids());
  DRIFTLESS_RETURN_IF_ERROR(step);
  plan.cursor = step->end_cursor();
  plan.is_exhausted = plan.cursor >= change.progress.start_version();
  proto::FilterChangeRecord record;
  record.set_change_id(plan.change_id);
  *record.mutable_step() = std::move(*step);
  return encode_record(std::move(record));
}

void ChangeRunner::propose_step(ShardId shard, Plan plan, Result<std::optional<std::string>> payload) {
  ShardRun& run = runs_.at(shard);
  run.plan = std::move(plan);
  run.is_planning = false;
  ReplicaDriver* driver = host_.find_replica(shard);
  if (!payload || driver == nullptr) {
    if (!payload) {
      spdlog::warn("shard {}: a change by filter waits: {}", to_underlying(shard), payload.error().message);
    }
    run.has_failed = true;
    return;
  }
  std::optional<std::string>& step = *payload;
  if (!step) {
    loop_.post_after(kIndexWaitInterval, [this, shard] { continue_changes(shard); });
    return;
  }
  ++run.pending_step_count;
  driver->propose(std::move(*step), TimePoint::max(), [this, shard](const WriteOutcome& outcome) {
    // The driver may be iterating over its writes.
    loop_.post(
        [this, shard, status = outcome.map([](const auto& /*versions*/) {})] { finish_step(shard, status); });
  });
  continue_changes(shard);
}

void ChangeRunner::finish_step(ShardId shard, const Status& status) {
  ShardRun& run = runs_.at(shard);
  --run.pending_step_count;
  run.has_failed |= !status;
  // A step that was out of date is planned again at once. Any other failure waits for the timer.
  if (status || status.error().code == ErrorCode::kConflict) {
    continue_changes(shard);
  }
}

}  // namespace driftless
