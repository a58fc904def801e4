#include "gateway/changes/change_coordinator.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "common/json.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

using Progress = proto::FilterChangeProgress;

constexpr uint32_t kListedMatchCount = 8192;
constexpr size_t kMaxIntentBytes = size_t{1} << 20;
constexpr std::chrono::milliseconds kAdmissionPollInterval{20};

}  // namespace

ChangeCoordinator::ChangeCoordinator(const GatewayContext& context, const ApiRequest& request,
                                     std::string change_id, proto::FilterChangeDefinition definition,
                                     bool is_cancellation)
    : context_(context),
      request_(request),
      is_cancellation_(is_cancellation),
      document_id_(definition.document_id()),
      definition_(std::move(definition)),
      attempt_(std::move(change_id), ShardId{}) {
  if (!has_cluster_version(ClusterVersion::kRelease040)) {
    return;
  }
  definition_.set_awaits_declarations(true);
  definition_.set_skips_undecided_values(true);
  if (request.caller.audit && !request.caller.key_name.empty()) {
    proto::FilterChangeOrigin& origin = *definition_.mutable_origin();
    origin.set_key_name(request.caller.key_name);
    origin.set_request_id(request.caller.audit->get_request_id());
    origin.set_is_update(definition_.has_update());
  }
}

// Both children inherit the anchor's record, so a retry finds it after any split.
const std::string& ChangeCoordinator::get_anchor_key() const {
  return document_id_.empty() ? attempt_.get_change_id() : document_id_;
}

Task<Status> ChangeCoordinator::survey_shards() {
  const auto survey = [this] {
    const ShardMap shard_map = context_.topology_source.get_shard_map();
    const std::string change_id = attempt_.get_change_id();
    attempt_ = ChangeAttempt(change_id, shard_map.find_document_shard(get_anchor_key()), shard_map);
    definition_.set_document_id(document_id_);
    return survey_attempt_shards();
  };
  co_return co_await repeat_after_split(context_, survey);
}

Task<Status> ChangeCoordinator::survey_attempt_shards() {
  const ShardId anchor = attempt_.get_anchor();
  Status status;
  if (is_cancellation_ || refusal_code_) {
    status = co_await commit_record(anchor, attempt_.make_cancellation_record(refusal_code_.value_or(0)));
  }
  if (status) {
    status = co_await survey_shard(anchor, /*checks_matches=*/true);
  }
  if (!status) {
    co_return status;
  }
  // Without a match there, the filter may mean a document whose ID is another spelling of its value.
  const proto::FilterChangeSurveyResponse& survey = attempt_.get_surveys().at(anchor);
  if (definition_.document_id().empty() || attempt_.is_retry() || survey.match_count() == 0 ||
      survey.document_field_use() != proto::DOCUMENT_FIELD_EXCLUSIVE) {
    definition_.clear_document_id();
    status = co_await survey_other_shards();
  }
  co_return status;
}

Task<Status> ChangeCoordinator::record_refusal(Error refusal) {
  refusal_code_ = has_cluster_version(ClusterVersion::kRelease040) ? static_cast<uint32_t>(refusal.code) : 0;
  const Status status = co_await survey_shards();
  if (status && attempt_.is_cancelled() && attempt_.get_refusal_code() == refusal_code_) {
    co_return tl::unexpected(std::move(refusal));
  }
  co_return status;
}

Task<Status> ChangeCoordinator::survey_other_shards() {
  std::vector<ShardId> shards =
      attempt_.is_retry() ? attempt_.list_recorded_shards() : attempt_.get_shard_map().list_shards();
  // The first attempt knew of a later split, whose parent refuses reads.
  if (std::ranges::any_of(shards, [&](ShardId shard) {
        return !std::ranges::binary_search(attempt_.get_shard_map().get_shards(), shard);
      })) {
    co_return make_error(ErrorCode::kUnavailable, "the gateway has not learned of a split yet");
  }
  std::erase(shards, attempt_.get_anchor());
  const ShardVisitor survey = [&](ShardId shard) { return survey_shard(shard, !attempt_.is_retry()); };
  co_return co_await visit_shards(std::move(shards), kMaxConcurrentReadCount, survey);
}

Task<Status> ChangeCoordinator::survey_shard(ShardId shard, bool checks_matches) {
  proto::FilterChangeSurveyRequest request;
  request.set_shard(to_underlying(shard));
  request.set_change_id(attempt_.get_change_id());
  request.set_timeout_ms(kShardReadTimeout.count());
  if (checks_matches) {
    *request.mutable_definition() = definition_;
  }
  do {
    auto survey = co_await call_any_replica<proto::FilterChangeSurveyResponse>(
        context_, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
    if (!survey) {
      co_return tl::unexpected(survey.error());
    }
    request.set_after_version(survey->next_after_version());
    attempt_.record_survey(shard, std::move(*survey));
  } while (request.after_version() != 0);
  co_return Status();
}

Task<Result<uint64_t>> ChangeCoordinator::run_change(const std::string& requested_filter,
                                                     ChangeAudit& matches) {
  if (attempt_.is_cancelled()) {
    co_return attempt_.get_result();
  }
  Status status = co_await wait_for_admission();
  if (status) {
    status = co_await record_intents(requested_filter);
  }
  std::vector<ShardId> unstarted_shards = attempt_.list_unstarted_shards();
  if (status && std::erase(unstarted_shards, attempt_.get_anchor()) != 0) {
    status = co_await start_on_shard(attempt_.get_anchor());
  }
  if (!status) {
    const bool was_cancelled = status.error().code == ErrorCode::kPreconditionFailed;
    co_return make_error(was_cancelled ? ErrorCode::kConflict : status.error().code, "{}",
                         status.error().message);
  }
  status = co_await finish_on_shards(std::move(unstarted_shards), matches);
  if (unlisted_count_ != 0) {
    request_.caller.audit->add_json("unlisted_count", std::to_string(unlisted_count_));
  }
  if (!status) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the {} has started and continues where it can, so repeat it with the same "
                         "Idempotency-Key: {}",
                         definition_.has_update() ? "update" : "delete", status.error().message);
  }
  co_return attempt_.get_result();
}

// A shard accepts every change that has started on its anchor, even beyond its limit, and is split only
// when none is running. So a new change has to wait before it starts anywhere.
Task<Status> ChangeCoordinator::wait_for_admission() {
  if (attempt_.is_retry() || is_cancellation_ || needs_one_shard()) {
    co_return Status();
  }
  const TimePoint deadline = Clock::now() + kWriteTimeout;
  for (const auto& [shard, survey] : attempt_.get_surveys()) {
    proto::FilterChangeSurveyRequest request;
    request.set_shard(to_underlying(shard));
    request.set_change_id(attempt_.get_change_id());
    for (proto::FilterChangeSurveyResponse latest = survey;
         (latest.is_awaiting_split() || latest.is_at_change_limit()) &&
         !context_.topology_source.get_shard_map().is_split(shard);) {
      if (Clock::now() >= deadline && latest.is_at_change_limit()) {
        co_return make_error(
            ErrorCode::kOverloaded,
            "nothing was changed, because shard {} has been at its limit of running updates and "
            "deletes by filter for {} s",
            to_underlying(shard), kWriteTimeout.count());
      }
      if (Clock::now() >= deadline) {
        co_return make_error(ErrorCode::kUnavailable,
                             "nothing was changed, because the split of shard {} has not ended within {} s",
                             to_underlying(shard), kWriteTimeout.count());
      }
      co_await sleep_for(kAdmissionPollInterval);
      auto reply = co_await call_any_replica<proto::FilterChangeSurveyResponse>(
          context_, shard, request, deadline, kShardReadHedgeDelay);
      if (reply) {
        latest = std::move(*reply);
      }
    }
  }
  co_return Status();
}

// The first line has the filter, because a passage may begin to match between this listing and the start.
Task<Status> ChangeCoordinator::record_intents(const std::string& requested_filter) {
  const std::vector<ShardId> shards = attempt_.list_unstarted_shards();
  if (!request_.caller.audit || shards.empty() || is_cancellation_) {
    co_return Status();
  }
  std::string filter_field = fmt::format(R"(,"intended_filter":{})", requested_filter);
  std::string ids;
  const auto write_intent = [&]() -> Task<Status> {
    const std::string listed_ids = std::exchange(ids, {});
    const std::string fields =
        fmt::format(R"({},"intended_puts":[{}],"intended_deletes":[{}])", std::exchange(filter_field, {}),
                    definition_.has_update() ? listed_ids : "", definition_.has_update() ? "" : listed_ids);
    co_return co_await await_callback<Status>(
        [&](auto on_done) { request_.caller.audit->record_intent(fields, std::move(on_done)); });
  };
  const std::string filter = combine_filters(requested_filter, request_.caller.mandatory_filter);
  const ShardVisitor list_matches = [&](ShardId shard) -> Task<Status> {
    std::string after_id;
    Status status;
    for (bool has_more = attempt_.is_retry() || attempt_.get_survey(shard).match_count() != 0;
         status && has_more;) {
      const auto page = co_await select_in_shard(context_, shard, filter, after_id, kListedMatchCount);
      if (!page) {
        co_return tl::unexpected(page.error());
      }
      for (const proto::SelectedPassage& passage : page->passages()) {
        append_json_string(ids.append(ids.empty() ? "" : ","), after_id = passage.id());
      }
      has_more = std::cmp_equal(page->passages_size(), kListedMatchCount);
      if (ids.size() >= kMaxIntentBytes) {
        status = co_await write_intent();
      }
    }
    co_return status;
  };
  const ShardVisitor list_keys = [&](ShardId shard) {
    return visit_shard_or_children(context_, shard, list_matches);
  };
  Status status = co_await visit_shards(shards, kMaxConcurrentReadCount, list_keys);
  if (status) {
    status = co_await write_intent();
  }
  co_return status;
}

Task<Status> ChangeCoordinator::commit_record(ShardId shard, proto::FilterChangeRecord record) {
  proto::WriteBatch batch;
  *batch.mutable_filter_change() = std::move(record);
  // Of a split anchor's children, only one has the cancellation of a later attempt.
  return commit_barrier(context_, shard, request_, std::move(batch),
                        shard == attempt_.get_anchor() ? get_anchor_key() : "");
}

Task<Status> ChangeCoordinator::start_on_shard(ShardId shard) {
  return commit_record(shard, is_cancellation_ ? attempt_.make_cancellation_record()
                                               : attempt_.make_start_record(shard, definition_));
}

Task<Status> ChangeCoordinator::finish_on_shards(std::vector<ShardId> unstarted_shards,
                                                 ChangeAudit& matches) {
  // One failure must not keep the change from the other shards, where a retry would have to skip later
  // writes.
  Status status;
  const ShardVisitor start = [&](ShardId shard) -> Task<Status> {
    const Status outcome = co_await start_on_shard(shard);
    if (!outcome && outcome.error().code != ErrorCode::kPreconditionFailed) {
      status = outcome;
    }
    co_return Status();
  };
  std::ignore = co_await visit_shards(std::move(unstarted_shards), SIZE_MAX, start);
  if (!status) {
    co_return status;
  }
  std::vector<ShardId> shards;
  for (const auto& [shard, survey] : attempt_.get_surveys()) {
    if (survey.outcome().progress().stage() == Progress::FINISHED) {
      attempt_.record_result(shard, survey.outcome().progress());
    } else {
      shards.push_back(shard);
    }
  }
  const ShardVisitor wait = [&](ShardId shard) { return wait_for_shard(shard, matches); };
  const ShardVisitor wait_for_keys = [&](ShardId shard) {
    return visit_shard_or_children(context_, shard, wait);
  };
  co_return co_await visit_shards(std::move(shards), SIZE_MAX, wait_for_keys);
}

Task<Status> ChangeCoordinator::wait_for_shard(ShardId shard, ChangeAudit& matches) {
  proto::FilterChangeStatusRequest request;
  request.set_shard(to_underlying(shard));
  request.set_change_id(attempt_.get_change_id());
  if (definition_.reports_ids()) {
    const auto survey = attempt_.get_surveys().find(shard);
    request.set_first_id_index(
        survey == attempt_.get_surveys().end() ? 0 : survey->second.outcome().progress().passage_count());
  }
  std::string oldest_progress;
  for (TimePoint deadline = Clock::now() + kWriteTimeout; Clock::now() < deadline;) {
    // A read waits for the step that the shard is applying.
    const auto status = co_await call_any_replica<proto::FilterChangeStatusResponse>(
        context_, shard, request, std::max(deadline, Clock::now() + kShardReadTimeout), kShardReadHedgeDelay);
    if (!status) {
      co_return tl::unexpected(status.error());
    }
    for (const std::string& id : status->ids()) {
      if (const Status recorded = matches.record_id(id); !recorded) {
        co_return recorded;
      }
    }
    if (request.has_first_id_index()) {
      unlisted_count_ += status->next_id_index() - request.first_id_index() - status->ids_size();
      request.set_first_id_index(status->next_id_index());
    }
    const Progress& progress = status->progress();
    if ((progress.stage() == Progress::FINISHED || progress.stage() == Progress::CANCELLED) &&
        (!request.has_first_id_index() || request.first_id_index() >= progress.passage_count())) {
      attempt_.record_result(shard, progress);
      co_return Status();
    }
    if (std::string latest = status->oldest_progress().SerializeAsString();
        latest != oldest_progress || !status->ids().empty()) {
      oldest_progress = std::move(latest);
      deadline = Clock::now() + kWriteTimeout;
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "shard {} has made no progress for {} s",
                       to_underlying(shard), kWriteTimeout.count());
}

}  // namespace driftless
