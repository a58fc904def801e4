// Commits one batch of mutations on its shard, across failovers.
#pragma once

#include <memory>

#include "gateway/write/write_batch.h"

namespace driftless {

enum class OverloadPolicy { kRefuse, kWait };

// Witnesses the batch unless it has spaces, and sends it to the primary until that acknowledges it or
// client_connection closes. The batch is never applied after a write that began after that close or after
// on_result. Thread-safe. on_result runs on the cluster loop, with one version per mutation. If any attempt
// may have been applied, the error is kUnavailable.
void write_to_shard(const GatewayContext& context, ShardId shard, proto::WriteBatch batch,
                    std::weak_ptr<const Stream> client_connection, OverloadPolicy overload_policy,
                    Callback<void(Result<proto::WriteResponse>)> on_result);

}  // namespace driftless
