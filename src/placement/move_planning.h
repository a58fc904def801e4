// Chooses the next moves that bring a placement closer to its target.
#pragma once

#include <optional>

#include "placement/footprint.h"
#include "placement/zone_rule.h"

namespace driftless {

// The most replicas that one node receives at once, and the most whose data one primary sends.
inline constexpr size_t kMaxMovesPerNode = 2;

enum class NodeCondition : uint8_t {
  kEligible,   // It may receive replicas.
  kFallback,   // A replica has failed on it. It receives only what no eligible node can take.
  kAbsent,     // It does not report, but keeps its replicas for now.
  kDisplaced,  // It has to lose its replicas.
};

struct ShardCondition {
  // The nodes of the replica set to which the shard is still being copied.
  std::vector<NodeIndex> incoming_nodes;
  // The nodes whose replicas have stopped making progress, and must be replaced.
  std::vector<NodeIndex> failed_nodes;
  // The nodes whose replicas serve reads.
  std::vector<NodeIndex> serving_nodes;
  // The node that sends the shard to a new replica.
  std::optional<NodeIndex> primary;
  // Without a majority the replica set cannot change, and the failed nodes' disks are needed.
  bool has_majority = true;
  // Whether the source of the last move still votes.
  bool has_outgoing_voter = false;
  // Whether exactly the nodes of the replica set are in sync, with the preferred primary.
  bool is_converged = true;
  Footprint footprint;  // Of one replica.
};

struct MoveInput {
  std::vector<NodeCondition> nodes;
  Placement placement;  // It includes the moves in progress.
  std::vector<ShardCondition> shards;
  std::vector<Footprint> rooms;  // By node, after the moves in progress. Empty if there is no limit.
};

struct ReplicaMove {
  size_t shard = 0;
  // The two are equal if only the order of the replica set changes.
  NodeIndex source = 0;
  NodeIndex destination = 0;
  ReplicaSet replicas;  // After the move.
};

// A move that waits, because none of its possible destinations has room.
struct BlockedMove {
  size_t shard = 0;
  NodeIndex destination = 0;  // The preferred one.
  Footprint shortage;
};

struct MovePlan {
  std::vector<ReplicaMove> moves;
  std::vector<BlockedMove> blocked_moves;
};

// Returns the nodes over which the target placement spreads the shards.
std::vector<NodeIndex> list_target_nodes(const MoveInput& input);

// Returns at most max_move_count moves, each of another shard, allowed by ZoneRule::can_replace, and to a
// node with room. While a node that is not eligible has replicas, they only replace displaced and failed
// replicas. target is unset if list_target_nodes() cannot hold a shard.
MovePlan plan_moves(const ZoneRule& rule, const MoveInput& input, const std::optional<Placement>& target,
                    size_t max_move_count);

}  // namespace driftless
