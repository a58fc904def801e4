// Which peers can answer for which shards.
#pragma once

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

  ReplicaMask get_replica_bit(uint32_t node) const;
  // Returns the verified replicas outside tried_replicas or, if there are none, all replicas outside it.
  ReplicaMask get_candidates(ReplicaMask tried_replicas) const;
  // Half of replica_nodes is enough, because they include a replica that is being added and cannot scan yet.
  bool has_majority_without(ReplicaMask replicas) const {
    const size_t majority = std::min((replica_nodes.size() + 1) / 2, read_majority.value_or(SIZE_MAX));
    return std::popcount(replicas) + majority <= replica_nodes.size();
  }
  // Whether the controller hears from the replicas, and none of them is verified.
  bool is_reported_unverified() const {
    return expected_exclusion && expected_exclusion != proto::EXCLUSION_UNREACHABLE;
  }
};

// Some shards, and the gateways that scan them for all others.
struct SliceRoute {
  ShardList shards;
  std::vector<NodeRoute> aggregators;
};

// Immutable once shared. Everything but the shard map is a hint.
struct RouteTable {
  ShardMap shard_map;
  std::vector<NodeRoute> nodes;
  std::vector<ShardRoute> shards;  // By ShardId.
  std::vector<SliceRoute> slices;  // Empty without an aggregation tier.
  // These two are set by summarize_shards().
  ShardList all_shards;
  size_t searchable_shard_count = 0;

  const ShardRoute& get_route(ShardId shard) const { return shards[to_underlying(shard)]; }
  ShardId find_shard(std::string_view passage_id) const { return shard_map.find_passage_shard(passage_id); }
  // Returns the share of a search's passages that shard_count shards are expected to hold.
  double compute_share(size_t shard_count) const;
  size_t count_aggregators() const;
  // Call it once shard_map and the shards are complete.
  void summarize_shards();
};

using RouteTablePointer = std::shared_ptr<const RouteTable>;

// Returns the reason that tells more about a shard whose replicas gave both.
proto::ExclusionReason select_exclusion_reason(proto::ExclusionReason left, proto::ExclusionReason right);

bool is_caused_by_load(proto::ExclusionReason reason);

// Returns the reason that stands for a failed request.
proto::ExclusionReason get_exclusion_reason(ErrorCode code);

}  // namespace driftless
