// Deletes the passages that match a filter.
#pragma once

#include <functional>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Used on one loop. The context must have a topology. The arguments must outlive it.
class FilteredDelete {
 public:
  using Predicate = std::function<bool(std::string_view id, Version version)>;

  FilteredDelete(const GatewayContext& context, const ApiRequest& request)
      : context_(context), request_(request) {}

  // Deletes each match that was acknowledged before the call, unless an edit ends its match first, or
  // is_deletable is set and rejects it. filter must include the caller's. After an error, some matches may be
  // deleted.
  Task<Status> delete_matches(const std::string& filter, const Predicate& is_deletable);

  uint64_t get_deleted_count() const { return deleted_count_; }

  // Adds deleted_ids to the request's audit record. A large delete has written its earlier IDs on lines of
  // their own.
  void finish_audit() const;

 private:
  Task<Status> delete_ids(ShardId shard, const std::string& filter, std::vector<std::string_view> ids);
  Status record_deletion(std::string_view id);

  const GatewayContext& context_;
  const ApiRequest& request_;
  uint64_t deleted_count_ = 0;
  std::string audited_ids_;  // JSON strings, separated by commas.
};

}  // namespace driftless
