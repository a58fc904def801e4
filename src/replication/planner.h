// The controller's decisions for one shard, as pure functions.
//
// The driver stores each result by compare-and-swap against the configuration that it was planned from, and
// reveals it to no one before etcd has committed it. It then sends it to list_hosting_nodes(), and to every
// other node that still reports the shard, which thereby learns that it may delete its replica. Writes pause
// from a new epoch until the replicas learn of its activation, so plan and send as
// soon as a report changes. Reads do not pause.
//
// Safety needs nothing else: reports may be stale, failure detection may be wrong, and several controllers
// may plan at once.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "replication/closed_log.h"
#include "replication/types.h"

namespace driftless {

// The latest report on one shard from each node that is considered alive, by node name. A member without a
// report is treated as failed. To avoid needless epochs, postpone planning for up to a failure timeout after
// the controller takes over, and after the initial configuration is sent, until all members have reported.
using ReplicaReports = std::map<std::string, proto::ReplicaReport, std::less<>>;

inline LogPoint get_log_end(const proto::ReplicaReport& report) {
  return {Epoch{report.last_epoch()}, LogPosition{report.last_position()}};
}

struct ShardPlan {
  // Unset if the configuration stays as it is.
  std::optional<proto::ShardConfiguration> configuration;
  // For the log: why the configuration changes, or why the shard cannot commit writes. Otherwise empty.
  std::string reason;
  // Whether the configuration promotes a restarted replica, and so trusts the disks that have reported.
  bool is_recovery = false;
  // Whether the floor shard should store issued_epoch as this shard's floor.
  bool needs_floor = false;
  // The greatest epoch that the shard is known to have had. Zero if the planner has not run.
  Epoch issued_epoch{};
};

// See docs/internals/unfenced-scans.md.
struct FloorEvidence {
  // Every later read of the floors returns at least this one, or none.
  Epoch stored_floor{};
  bool is_floor_shard_down = false;
};

// Whether an epoch after the last recorded activation may have been activated too, in a part of etcd's
// history that a restore has lost.
enum class ActivationHistory : uint8_t { kComplete, kUncertain };

// What the controller knows about a shard besides its configuration and its reports.
struct ShardEvidence {
  ActivationHistory history = ActivationHistory::kComplete;
  // An entry that is known to be committed, such as the greatest ReplicaReport::applied.
  LogPoint committed;
  // The nodes whose disks the operator has declared lost.
  std::vector<std::string> lost_nodes;
  // A member's disk is known to be corrupt, and is rebuilt only after its eviction.
  bool has_corrupt_member = false;
  // The greatest epoch that any process is known to have seen. A node ignores the earlier ones.
  Epoch max_known_epoch{};
  // A committed entry that a recovery has dropped, which one of the nodes that were absent then may hold.
  LogPoint dropped_commit;
  // By node: the logs of the replicas that cannot run, because their stores are damaged.
  std::map<std::string, ClosedLog> closed_logs;
  // Unset if a majority of the shard confirms every scan, as for the floor shard.
  std::optional<FloorEvidence> floor;
};

// Returns epoch 1, which has no primary and makes the nodes create their replicas and report.
proto::ShardConfiguration create_initial_configuration(ShardId shard, const std::vector<std::string>& nodes);

// desired_nodes is the replica set to converge to, without duplicates, in order of preference for the primary
// role. To rebuild or move a replica, replace its node there; it may change at any time. To spread primaries,
// also after a failure, vary the order among shards.
ShardPlan plan_configuration(const proto::ShardConfiguration& current, const ReplicaReports& reports,
                             const std::vector<std::string>& desired_nodes,
                             const ShardEvidence& evidence = {});

// Whether the epoch is activated, its members are exactly desired_nodes and all in sync, and the first is the
// primary. Such a configuration changes only after a failure.
bool is_converged(const proto::ShardConfiguration& configuration,
                  const std::vector<std::string>& desired_nodes);

}  // namespace driftless
