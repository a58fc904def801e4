// Finds the attempts of a keyed request that another release has recorded under another request ID.
#pragma once

#include "gateway/write/write_batch.h"

namespace driftless {

// Whether the shard, or a successor of it, has a record of any release under request_id.
Task<Result<bool>> has_request_record(const GatewayContext& context, ShardId shard, std::string request_id);

// Whether the request has an idempotency key, and the cluster is from a release before 0.3.0. Thread-safe.
bool may_retry_legacy_request(const GatewayContext& context, const ApiRequest& request);

enum class LegacyRoute { kPassage, kBulk, kDocuments, kFilterChange };

// Fails with kConflict if release 0.2.0 has recorded an attempt of the request. Once the cluster has version
// 2, it leaves out a shard that does not answer, because a write needs only its own shards. It accepts an
// invalid request, which its route refuses.
Task<Status> refuse_legacy_retry(const GatewayContext& context, const ApiRequest& request, LegacyRoute route);

}  // namespace driftless
