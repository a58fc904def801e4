// Connects a MigrationCoordinator to the nodes, for as long as the cluster's shard map is migrating.
#pragma once

#include <map>
#include <memory>

#include "common/concurrency/mutex.h"
#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"
#include "migration/moves/coordinator.h"
#include "rpc/client.h"

namespace driftless {

// Thread-safe. Create one for each tenure, with std::make_shared.
class MigrationDriver : public std::enable_shared_from_this<MigrationDriver> {
 public:
  explicit MigrationDriver(RpcClient& rpc) : rpc_(rpc) {}

  // Call it periodically. Sends the current command to the nodes of the primaries.
  void poll_nodes(const ClusterModel& model);
  // Returns the decision that stores the next shard map, or an empty one.
  Decision plan_decision(const ClusterModel& model) const;
  // Adds the field `migration` to the state, and the pending condition while there is one.
  void add_to_state(const ClusterModel& model, proto::ClusterStateResponse& response) const;

 private:
  struct NodeState {
    bool is_awaited = false;
    std::string error;
  };

  void handle_reports(const std::string& node, Result<proto::MigrationReports> reports);

  RpcClient& rpc_;
  mutable Mutex mutex_;
  std::optional<MigrationCoordinator> coordinator_ GUARDED_BY(mutex_);
  MigrationPlan plan_ GUARDED_BY(mutex_) = {.progress = {.stage = "starting"}};
  std::vector<std::string> primaries_ GUARDED_BY(mutex_);  // By shard.
  std::map<std::string, NodeState> nodes_ GUARDED_BY(mutex_);
  std::optional<TimePoint> loading_start_time_ GUARDED_BY(mutex_);
  TimePoint next_poll_time_ GUARDED_BY(mutex_);
};

}  // namespace driftless
