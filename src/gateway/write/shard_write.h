// Commits one batch of mutations on its shard, across failovers.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/filter.h"
#include "common/passage.h"
#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "proto/write.pb.h"

namespace driftless {

// The client's request that batches belong to.
struct WriteOrigin {
  Caller caller;
  std::string idempotency_key;  // Empty if the client sent none.
};

[[nodiscard]] Result<WriteOrigin> parse_write_origin(const ApiRequest& request);

// Appends line to batch. Fails with kForbidden if the passage's metadata does not match mandatory_filter.
[[nodiscard]] Status add_mutation(proto::WriteBatch& batch, PassageLine line, const Filter& mandatory_filter);

// Sets the request ID and the access filter. With an idempotency key, every gateway derives the same ID for
// the same mutations and batch_index. The same key with other mutations is another write.
void identify_batch(proto::WriteBatch& batch, const WriteOrigin& origin, size_t batch_index);

// Sets the spaces and the digests of batch. Embeds on the calling thread.
[[nodiscard]] Status witness_batch(const GatewayContext& context, proto::WriteBatch& batch);

// The error for a mutation that got version 0, because the stored passage is hidden from the caller.
Error make_hidden_passage_error();

enum class OverloadPolicy { kRefuse, kWait };

// Witnesses the batch unless it has spaces, and sends it to the primary until that acknowledges it.
// Thread-safe. on_result runs on the cluster loop, with one version per mutation. If any attempt may have
// been applied, the error is kUnavailable.
void write_to_shard(const GatewayContext& context, ShardId shard, proto::WriteBatch batch,
                    OverloadPolicy overload_policy, Callback<void(Result<proto::WriteResponse>)> on_result);

}  // namespace driftless
