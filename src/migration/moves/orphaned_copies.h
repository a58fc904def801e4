// Finds the copies of passages that were deleted after they had been sent. It blocks on the disk and on RPCs.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <span>

#include "proto/migration.pb.h"
#include "rpc/client.h"
#include "storage/shard_store.h"

namespace driftless {

// Asks the primaries of command about each copy in view. Passes the orphaned ones to visit, a page at a time.
[[nodiscard]] Status visit_orphaned_copies(ShardId shard, const ShardView& view,
                                           const proto::MigrationCommand& command, RpcClient& rpc,
                                           const std::atomic<bool>& is_cancelled,
                                           absl::FunctionRef<Status(std::span<const PassageRecord>)> visit);

}  // namespace driftless
