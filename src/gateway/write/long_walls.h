// A batch names only the field of a wall whose conditions are too long for the log, so its shard would refuse
// every put that drops that field. The gateway therefore checks such puts against the whole walls itself.
#pragma once

#include "gateway/write/bulk_plan.h"
#include "replication/write_condition.h"

namespace driftless {

// All conditions of all walls. They are parsed on demand, so use it on a worker.
class WholeWalls {
 public:
  // exclusions is as in Caller, and may be null.
  explicit WholeWalls(std::shared_ptr<const WallExclusions> exclusions)
      : exclusions_(std::move(exclusions)) {}

  // Whether a put of metadata omits a field because of which a wall hides stored_metadata.
  bool is_exposed(std::string_view stored_metadata, std::string_view metadata);

 private:
  const std::shared_ptr<const WallExclusions> exclusions_;
  std::optional<Result<BatchFilters>> filters_;
};

// Sets checked_metadata_digest in each put that exposes nothing if it replaces the metadata that is stored
// now. The shard's stricter check remains if that changes meanwhile, or cannot be read. Call it after
// protect_walls. batches are those of one request, in their order.
Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, ShardId shard,
                            std::span<proto::WriteBatch* const> batches);
Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, BulkPlan& plan);

}  // namespace driftless
