// Begins and finishes a restore on all shards. See replication/restore_state.h. The context must have a
// topology.
#pragma once

#include "gateway/write/shard_write.h"

namespace driftless {

struct RestoreAttempt {
  uint64_t backup_id = 0;
  uint64_t attempt_id = 0;
  // Whether a finished restore of that backup is taken for this one.
  bool is_resumption = false;
};

struct RestoreStatus {
  bool is_finished = false;
  bool is_empty = false;  // Set only with is_finished. It also considers the passages that walls hide.
};

// Begins a restore in an empty cluster, or takes over the unfinished one of the same backup. Unless the
// restore is finished, all shards then accept only this attempt's writes.
Task<Result<RestoreStatus>> begin_restore(const GatewayContext& context, const ApiRequest& request,
                                          RestoreAttempt attempt);

// Returns RestoreState.restored_pack_count.
Task<Result<uint64_t>> read_restore_progress(const GatewayContext& context);
// Call it once the writes of those packs are acknowledged. It also works after the client has disconnected.
Task<Status> record_restore_progress(const GatewayContext& context, uint64_t attempt_id, uint64_t pack_count);

// Opens the cluster again. Call it only while the attempt has sent no write.
Task<Status> cancel_restore(const GatewayContext& context, const ApiRequest& request, uint64_t attempt_id);

// Call it once all writes of the attempt are acknowledged.
Task<Status> finish_restore(const GatewayContext& context, const ApiRequest& request, uint64_t attempt_id);

}  // namespace driftless
