// Which peers can answer for which shards.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "placement/shard_map.h"
#include "proto/search.pb.h"

namespace driftless {

// Has one bit for each element of ShardRoute::replica_nodes.
using ReplicaMask = uint32_t;
using ShardList = std::shared_ptr<const std::vector<ShardId>>;

// Stands for a RouteGroup or for a single shard, in one RouteTable. A search tracks whole groups, and single
// shards only where a reply has treated the shards of a group differently.
enum class ShardSetId : uint32_t {};
using ShardSetList = absl::InlinedVector<ShardSetId, 4>;

struct NodeRoute {
  std::string name;  // Unique, and the same in later tables.
  std::string address;
};

struct ShardRoute {
  std::vector<uint32_t> replica_nodes;  // Indexes into RouteTable::nodes.
  ReplicaMask verified_replicas = 0;
  std::optional<uint32_t> primary_node;
  // Set if the controller is connected and reports that no replica can answer a search.
  std::optional<proto::ExclusionReason> expected_exclusion;
  // The replicas that a read needs, if known. Declaring nodes lost lowers it.
  std::optional<size_t> read_majority;
  // The shard was excluded for drift, and only one of its replicas has finished the repair. No hedge can
  // replace that one, so a search leaves the shard out again instead of waiting or failing.
  bool is_returning = false;

  ReplicaMask get_replica_bit(uint32_t node) const;
  // Returns the verified replicas outside tried_replicas or, if there are none, all replicas outside it.
  ReplicaMask get_candidates(ReplicaMask tried_replicas) const;
  ReplicaMask get_unverified_replicas() const {
    return ((1U << replica_nodes.size()) - 1) & ~verified_replicas;
  }
  // Half of replica_nodes is enough, because they include a replica that is being added and cannot scan yet.
  // A shard has none while a restored etcd lacks its placement.
  bool has_majority_without(ReplicaMask replicas) const {
    const size_t majority = std::min((replica_nodes.size() + 1) / 2, read_majority.value_or(SIZE_MAX));
    return !replica_nodes.empty() && std::popcount(replicas) + majority <= replica_nodes.size();
  }
  // Whether the controller hears from the replicas, and none of them is verified.
  bool is_reported_unverified() const {
    return expected_exclusion && expected_exclusion != proto::EXCLUSION_UNREACHABLE;
  }
};

// The shards whose routes differ in nothing that a search uses. A shard that is returning, or expected to be
// excluded, is alone in its group, because the evidence against one shard says nothing about another.
struct RouteGroup {
  ShardRoute route;  // With ascending replica_nodes, and no primary_node.
  ShardList shards;  // Ascending.
};

// Immutable once shared. Everything but the shard map is a hint.
struct RouteTable {
  ShardMap shard_map;
  std::vector<NodeRoute> nodes;
  std::vector<ShardRoute> shards;  // By ShardId.
  // The remaining members are set by summarize_shards().
  ShardList all_shards;
  size_t searchable_shard_count = 0;
  std::vector<RouteGroup> groups;                            // Their indexes are their ShardSetIds.
  std::vector<std::pair<ShardId, ShardSetId>> shard_groups;  // By ShardId: the shard itself, and its group.
  uint64_t serial_number = 0;                                // Tables that share it have the same nodes.

  const ShardRoute& get_route(ShardId shard) const { return shards[to_underlying(shard)]; }
  ShardId find_shard(std::string_view passage_id) const { return shard_map.find_passage_shard(passage_id); }

  bool is_group(ShardSetId set) const { return to_underlying(set) < groups.size(); }
  ShardSetId get_group(ShardId shard) const { return shard_groups[to_underlying(shard)].second; }
  ShardSetId get_group(ShardSetId set) const {
    return is_group(set) ? set : get_group(get_shards(set).front());
  }
  ShardSetId get_single_set(ShardId shard) const {
    return static_cast<ShardSetId>(groups.size() + to_underlying(shard));
  }
  // All masks of a search refer to this route, and not to that of a ShardId.
  const ShardRoute& get_route(ShardSetId set) const { return groups[to_underlying(get_group(set))].route; }
  std::span<const ShardId> get_shards(ShardSetId set) const {
    return is_group(set) ? std::span(*groups[to_underlying(set)].shards)
                         : std::span(&shard_groups[to_underlying(set) - groups.size()].first, 1);
  }
  size_t count_shards(std::span<const ShardSetId> sets) const;
  // selected_shards must be ascending.
  bool has_any_shard(std::span<const ShardSetId> sets, std::span<const ShardId> selected_shards) const;
  ShardList list_shards(std::span<const ShardSetId> sets) const;
  // Returns the fewest sets that hold exactly these distinct shards.
  ShardSetList find_sets(std::span<const ShardId> selected_shards) const;

  // Returns the share of a search's passages that shard_count shards are expected to hold.
  double compute_share(size_t shard_count) const;
  // Call it once shard_map, the nodes and the shards are complete.
  void summarize_shards();
};

using RouteTablePointer = std::shared_ptr<const RouteTable>;

// Returns the reason that tells more about a shard whose replicas gave both.
proto::ExclusionReason select_exclusion_reason(proto::ExclusionReason left, proto::ExclusionReason right);

bool is_caused_by_load(proto::ExclusionReason reason);

// Returns the reason that stands for a failed request.
proto::ExclusionReason get_exclusion_reason(ErrorCode code);

}  // namespace driftless
