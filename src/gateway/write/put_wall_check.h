// A batch names only the fields that walls use, so its shard would refuse every put that changes one. The
// gateway therefore checks such puts against the walls, and exempts those that lift none.
#pragma once

#include "gateway/write/bulk_plan.h"

namespace driftless {

// Sets checked_metadata_digest in each put that exposes nothing if it replaces the metadata that is stored
// now. The shard's stricter check remains if that changes meanwhile, or cannot be read. Call it after
// complete_batch. batches are those of one request, in their order.
Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, ShardId shard,
                            std::span<proto::WriteBatch* const> batches);
Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, BulkPlan& plan);

}  // namespace driftless
