// The decisions of one attempt of an update or delete by filter. docs/internals/changes.md has the protocol.
// Has no I/O or clock.
//
// An attempt surveys the shards, and then starts the change on one of them, its anchor, before all others.
// That entry stores what the survey has read, so the anchor tells a retry whether the change exists, which
// shards it covers, and which of them have been written since.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "placement/shard_map.h"
#include "proto/filter_change_status.pb.h"

namespace driftless {

class ChangeAttempt {
 public:
  // It surveys the shards of shard_map. A start or a wait may then end on their successors.
  ChangeAttempt(std::string change_id, ShardId anchor, ShardMap shard_map = {})
      : change_id_(std::move(change_id)), anchor_(anchor), shard_map_(std::move(shard_map)) {}

  const std::string& get_change_id() const { return change_id_; }
  ShardId get_anchor() const { return anchor_; }
  const ShardMap& get_shard_map() const { return shard_map_; }

  // The anchor's survey comes first. A later one replaces the shard's earlier one.
  void record_survey(ShardId shard, proto::FilterChangeSurveyResponse survey);
  const std::map<ShardId, proto::FilterChangeSurveyResponse>& get_surveys() const { return surveys_; }
  // That of the shard, or of its surveyed ancestor.
  const proto::FilterChangeSurveyResponse& get_survey(ShardId shard) const;
  // Whether an earlier attempt has started or cancelled the change.
  bool is_retry() const;
  // Whether no attempt has started the change, and none will.
  bool is_cancelled() const;
  // The ErrorCode with which an attempt was refused, if that has cancelled the change, or zero.
  uint32_t get_refusal_code() const { return get_anchor_outcome().refusal_code(); }
  // For a retry: the shards that the change covers.
  std::vector<ShardId> list_recorded_shards() const;

  // The remaining functions need the surveys of all shards of the change.
  // Returns the shards that have yet to start it. The anchor, if it is one, must do so before the others.
  std::vector<ShardId> list_unstarted_shards() const;
  proto::FilterChangeRecord make_start_record(ShardId shard,
                                              const proto::FilterChangeDefinition& definition) const;
  proto::FilterChangeRecord make_cancellation_record(uint32_t refusal_code = 0) const;

  // progress is the shard's last, which has finished or is cancelled.
  void record_result(ShardId shard, const proto::FilterChangeProgress& progress);
  // Returns the number of passages of all attempts. Fails with kConflict if the change has ended without
  // covering all its matches, or with kUnavailable if this attempt has changed passages before that. A
  // refused change fails with the code of its refusal.
  [[nodiscard]] Result<uint64_t> get_result() const;

 private:
  const proto::FilterChangeOutcome& get_anchor_outcome() const { return surveys_.at(anchor_).outcome(); }

  std::string change_id_;
  ShardId anchor_;
  ShardMap shard_map_;
  std::map<ShardId, proto::FilterChangeSurveyResponse> surveys_;
  uint64_t passage_count_ = 0;
  bool has_own_effect_ = false;
  bool has_skipped_matches_ = false;
  bool has_cancelled_shard_ = false;
  bool is_revoked_ = false;
};

}  // namespace driftless
