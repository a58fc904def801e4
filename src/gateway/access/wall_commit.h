// Stores the walls of one request, in as many changes of the key table as they need.
#pragma once

#include <set>

#include "gateway/access/key_cache.h"
#include "gateway/api/command_identity.h"
#include "gateway/gateway_context.h"

namespace driftless {

using WallRecords = std::vector<proto::WallRecord>;

// The tasks run on the cluster loop. The arguments of the constructor must outlive the object.
class WallCommit {
 public:
  WallCommit(const GatewayContext& context, KeyCache& keys, const ApiRequest& request)
      : context_(context), keys_(keys), request_(request) {}

  // Call it first. A cancellation fails with kConflict unless its original has been applied, in which case it
  // continues as a retry.
  Task<Status> identify_request();

  // Each stage holds on every gateway before the next begins. With planned_walls, the stages are those of
  // plan_wall_load(), and fail if another request has changed one of their walls since that state.
  Task<Status> commit_stages(std::vector<WallRecords> stages, WallIndexPointer planned_walls = nullptr);

  // Ends a request whose walls do not fit the present schema or passages. Succeeds if an earlier attempt has
  // been applied. Otherwise returns refusal, and records nothing.
  Task<Status> resolve_refusal(WallRecords walls, Error refusal);

  // The gateways that have not confirmed a change.
  const std::set<std::string>& get_unconfirmed_names() const { return unconfirmed_names_; }

 private:
  // expected_walls may be null.
  Task<Status> commit_stage(WallRecords walls, WallIndexPointer expected_walls, bool is_last_stage);
  Task<Status> commit_change(proto::KeyTableRequest change, proto::WallRequest::Outcome outcome);

  const GatewayContext& context_;
  KeyCache& keys_;
  const ApiRequest& request_;
  CommandIdentity identity_;
  bool has_changed_walls_ = false;
  std::set<std::string> unconfirmed_names_;
};

}  // namespace driftless
