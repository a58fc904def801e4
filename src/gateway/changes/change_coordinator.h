// Makes the calls of a ChangeAttempt. The nodes do the work, so a change that has started on a shard ends
// there whatever happens to this gateway or its client.
#pragma once

#include "gateway/api/router.h"
#include "gateway/changes/change_attempt.h"
#include "gateway/gateway_context.h"
#include "gateway/selection/change_audit.h"

namespace driftless {

// Used on the cluster loop. The context must have a topology.
class ChangeCoordinator {
 public:
  // If the definition has a document_id, its filter requires that document. The ID is dropped unless that
  // document's shard has all matches.
  ChangeCoordinator(const GatewayContext& context, const ApiRequest& request, std::string change_id,
                    proto::FilterChangeDefinition definition, bool is_cancellation);

  // Call it first. It changes nothing, unless the request is a cancellation.
  Task<Status> survey_shards();
  const ChangeAttempt& get_attempt() const { return attempt_; }
  bool needs_one_shard() const { return !definition_.document_id().empty(); }
  // Records refusal as the request's outcome, and fails with it. Succeeds instead, with the surveys of a
  // retry, if another attempt has recorded another outcome first.
  Task<Status> record_refusal(Error refusal);

  // Starts the change wherever it has not started, and waits for its end. Returns the number of passages of
  // all attempts. After any error but kUnavailable, this attempt has changed nothing. requested_filter is
  // for the audit log.
  Task<Result<uint64_t>> run_change(const std::string& requested_filter, ChangeAudit& matches);

 private:
  const std::string& get_anchor_key() const;
  Task<Status> survey_attempt_shards();
  Task<Status> survey_shard(ShardId shard, bool checks_matches);
  Task<Status> survey_other_shards();
  Task<Status> wait_for_admission();
  Task<Status> record_intents(const std::string& requested_filter);
  Task<Status> commit_record(ShardId shard, proto::FilterChangeRecord record);
  Task<Status> start_on_shard(ShardId shard);
  Task<Status> wait_for_shard(ShardId shard, ChangeAudit& matches);
  Task<Status> finish_on_shards(std::vector<ShardId> unstarted_shards, ChangeAudit& matches);

  const GatewayContext& context_;
  const ApiRequest& request_;
  const bool is_cancellation_;
  const std::string document_id_;  // As requested.
  proto::FilterChangeDefinition definition_;
  ChangeAttempt attempt_;
  std::optional<uint32_t> refusal_code_;  // Set by record_refusal().
  uint64_t unlisted_count_ = 0;           // Of the matches whose IDs no replica had in memory any more.
};

}  // namespace driftless
