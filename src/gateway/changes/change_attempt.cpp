#include "gateway/changes/change_attempt.h"

#include <algorithm>

namespace driftless {
namespace {

using Progress = proto::FilterChangeProgress;

bool has_started(const proto::FilterChangeSurveyResponse& survey) {
  const Progress::Stage stage = survey.outcome().progress().stage();
  return stage == Progress::RUNNING || stage == Progress::FINISHED;
}

}  // namespace

void ChangeAttempt::record_survey(ShardId shard, proto::FilterChangeSurveyResponse survey) {
  surveys_[shard] = std::move(survey);
}

const proto::FilterChangeSurveyResponse& ChangeAttempt::get_survey(ShardId shard) const {
  const auto survey = surveys_.find(shard);
  return survey == surveys_.end() ? get_survey(shard_map_.find_parent(shard).value()) : survey->second;
}

bool ChangeAttempt::is_retry() const {
  return get_anchor_outcome().progress().stage() != Progress::UNKNOWN;
}

bool ChangeAttempt::is_cancelled() const {
  return get_anchor_outcome().progress().stage() == Progress::CANCELLED;
}

std::vector<ShardId> ChangeAttempt::list_recorded_shards() const {
  std::vector<ShardId> shards;
  for (const proto::ShardVersion& version : get_anchor_outcome().shard_versions()) {
    std::ranges::copy(shard_map_.list_successors(ShardId{version.shard()}), std::back_inserter(shards));
  }
  return shards;
}

std::vector<ShardId> ChangeAttempt::list_unstarted_shards() const {
  std::vector<ShardId> shards;
  for (const auto& [shard, survey] : surveys_) {
    if (!has_started(survey)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

proto::FilterChangeRecord ChangeAttempt::make_start_record(
    ShardId shard, const proto::FilterChangeDefinition& definition) const {
  proto::FilterChangeRecord record;
  record.set_change_id(change_id_);
  proto::FilterChangeStart& start = *record.mutable_start();
  *start.mutable_definition() = definition;
  if (is_retry()) {
    start.set_first_attempt_version(0);
    for (const proto::ShardVersion& version : get_anchor_outcome().shard_versions()) {
      // A child continues its parent's versions.
      if (shard_map_.is_self_or_ancestor(ShardId{version.shard()}, shard)) {
        start.set_first_attempt_version(version.last_version());
      }
    }
  } else if (shard == anchor_) {
    for (const auto& [surveyed_shard, survey] : surveys_) {
      proto::ShardVersion& version = *start.add_shard_versions();
      version.set_shard(to_underlying(surveyed_shard));
      version.set_last_version(survey.last_version());
    }
  }
  // Otherwise the survey may not have covered all shards.
  if (!is_retry() && definition.has_update() && definition.document_id().empty()) {
    for (const std::string& id : surveys_.at(anchor_).unconfirmed_change_ids()) {
      if (std::ranges::all_of(surveys_, [&](const auto& survey) {
            return std::ranges::count(survey.second.unconfirmed_change_ids(), id) != 0;
          })) {
        start.add_confirmed_change_ids(id);
      }
    }
  }
  return record;
}

proto::FilterChangeRecord ChangeAttempt::make_cancellation_record(uint32_t refusal_code) const {
  proto::FilterChangeRecord record;
  record.set_change_id(change_id_);
  record.mutable_cancellation()->set_refusal_code(refusal_code);
  return record;
}

void ChangeAttempt::record_result(ShardId shard, const Progress& progress) {
  passage_count_ += progress.passage_count();
  has_own_effect_ |= progress.passage_count() != 0 && !has_started(get_survey(shard));
  has_skipped_matches_ |= progress.has_skipped_matches();
  has_cancelled_shard_ |= progress.stage() == Progress::CANCELLED;
  is_revoked_ |= progress.is_revoked();
}

Result<uint64_t> ChangeAttempt::get_result() const {
  const ErrorCode code = has_own_effect_ ? ErrorCode::kUnavailable : ErrorCode::kConflict;
  if (get_refusal_code() != 0) {
    return make_error(
        static_cast<ErrorCode>(get_refusal_code()),
        "an earlier request with this Idempotency-Key was refused: send the request with a new key "
        "to have it checked again");
  }
  if (is_cancelled()) {
    return make_error(code, "the request with this Idempotency-Key has been cancelled");
  }
  if (has_cancelled_shard_) {
    return make_error(code,
                      "the request with this Idempotency-Key was cancelled after it had changed {} passages: "
                      "repeat it to change the other matches of that time",
                      passage_count_);
  }
  if (is_revoked_) {
    return make_error(code, "the API key was revoked, so the request has stopped after changing {} passages",
                      passage_count_);
  }
  if (has_skipped_matches_) {
    return make_error(code,
                      "the request has changed {} passages, and has left other matches, because it was "
                      "interrupted before later writes, because their metadata is refused, or because "
                      "a text of their document has no intact copy: check the "
                      "remaining matches, and send a request with a new Idempotency-Key to change them",
                      passage_count_);
  }
  return passage_count_;
}

}  // namespace driftless
