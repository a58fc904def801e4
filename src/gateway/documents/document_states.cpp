#include "gateway/documents/document_states.h"

#include <map>

#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "replication/line_outcomes.h"

namespace driftless {
namespace {

Task<Status> read_shard_states(const GatewayContext& context, proto::DocumentStateRequest& request,
                               DocumentStates& states, proto::LineOutcomes& outcomes) {
  auto& ids = *request.mutable_document_ids();
  for (bool is_first_reply = true; !ids.empty();) {
    auto reply = co_await call_any_replica<proto::DocumentStateResponse>(
        context, ShardId{request.shard()}, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
    if (!reply) {
      co_return tl::unexpected(reply.error());
    }
    // The first report precedes all documents.
    if (std::exchange(is_first_reply, false) && reply->has_updates()) {
      states.updates[ids[0]] = reply->updates();
    }
    for (int index = 0; index < reply->documents_size(); ++index) {
      states.documents[std::move(ids[index])] = std::move(*reply->mutable_documents(index));
    }
    ids.DeleteSubrange(0, reply->documents_size());
    if (ids.empty()) {
      outcomes.MergeFrom(reply->outcomes());
    }
  }
  co_return Status();
}

Task<DocumentStates> read_states_by_shard(const GatewayContext& context, const std::vector<std::string>& ids,
                                          const std::string& request_id,
                                          std::optional<uint64_t> update_field_mask) {
  const ShardMap shard_map = context.topology_source.get_shard_map();
  std::map<ShardId, proto::DocumentStateRequest> requests;
  for (const std::string& id : ids) {
    requests[shard_map.find_document_shard(id)].add_document_ids(id);
  }
  std::vector<ShardId> shards;
  for (auto& [shard, request] : requests) {
    shards.push_back(shard);
    request.set_shard(to_underlying(shard));
    request.set_request_id(request_id);
    request.set_reports_updates(update_field_mask.has_value());
    request.set_update_field_mask(update_field_mask.value_or(0));
  }
  DocumentStates states;
  proto::LineOutcomes outcomes;
  const ShardVisitor read_shard = [&](ShardId shard) -> Task<Status> {
    if (Status status = co_await read_shard_states(context, requests.at(shard), states, outcomes); !status) {
      states.status = std::move(status);
    }
    co_return Status();
  };
  std::ignore = co_await visit_shards(std::move(shards), kMaxConcurrentReadCount, read_shard);
  merge_line_outcomes(states.outcomes, outcomes);
  co_return states;
}

}  // namespace

Task<DocumentStates> read_document_states(const GatewayContext& context, std::vector<std::string> ids,
                                          const std::string& request_id,
                                          std::optional<uint64_t> update_field_mask) {
  DocumentStates states;
  const auto read_states = [&]() -> Task<Status> {
    states = co_await read_states_by_shard(context, ids, request_id, update_field_mask);
    co_return states.status;
  };
  std::ignore = co_await repeat_after_split(context, read_states);
  co_return states;
}

}  // namespace driftless
