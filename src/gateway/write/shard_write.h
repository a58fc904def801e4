// Commits one batch of mutations on its shard, across failovers.
#pragma once

#include <memory>
#include <optional>

#include "gateway/write/write_batch.h"

namespace driftless {

enum class OverloadPolicy { kRefuse, kWait };

// The client on whose behalf a write is sent. All fields are unset for a write of the gateway itself.
struct ClientConnection {
  // Its close abandons the write.
  std::optional<std::weak_ptr<const Stream>> stream;
  // As in Caller. A failure abandons the write too, unless a later attempt passes.
  std::function<Status()> check_credentials;
  std::function<Status(bool replaces_metadata)> check_walls;
  std::shared_ptr<WallGuard> wall_guard;
  // Gets the IDs of each batch before the batch is sent. Null without access control.
  std::shared_ptr<const AuditRecord> audit;
  std::chrono::milliseconds reservation_duration{};  // See proto::WriteRequest::reservation_ms.
};

ClientConnection make_client_connection(const ApiRequest& request);

// Thread-safe. False for a write of the gateway itself.
bool has_client_left(const ClientConnection& client_connection);

// Witnesses and compresses a large batch ahead of write_to_shard. Call it on a worker.
void prepare_batch(const GatewayContext& context, proto::WriteBatch& batch);

// Witnesses the batch unless it has spaces, and sends it to the primary until that acknowledges it or
// client_connection closes. The batch is never applied after a write that began after that close or after
// on_result. Thread-safe. on_result runs on the cluster loop, with one version per mutation or document. If
// any attempt may have been applied, the error is kUnavailable. The batch of a split shard goes to its
// children.
void write_to_shard(const GatewayContext& context, ShardId shard, proto::WriteBatch batch,
                    ClientConnection client_connection, OverloadPolicy overload_policy,
                    Callback<void(Result<proto::WriteResponse>)> on_result);

// The same as a coroutine, with OverloadPolicy::kWait.
Task<Result<proto::WriteResponse>> commit_to_shard(const GatewayContext& context, ShardId shard,
                                                   proto::WriteBatch batch,
                                                   ClientConnection client_connection);

// Commits a batch without mutations. A write that failed or was abandoned before the call is then visible to
// reads, or is never applied. If the shard has been split and leading_key is not empty, the successor with
// that routing key commits the batch first, and its failure keeps the batch from the others.
Task<Status> commit_barrier(const GatewayContext& context, ShardId shard, const ApiRequest& request,
                            proto::WriteBatch barrier, std::string leading_key = {});

}  // namespace driftless
