// Which shard holds a passage or a document.
//
// An ID's routing key is the document's ID for a passage of a document, and otherwise the whole ID. The key's
// XXH3-64 selects one of B buckets by the jump consistent hash, whose first shard has the bucket's number.
// Shards split in the order of their IDs. Shard S is replaced by B + 2S and B + 2S + 1, between which the
// highest unused bit of the hash decides. So a ShardId always stands for the same keys.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/types.h"

namespace driftless {
namespace proto {
class ShardMap;
}

// See proto::ShardMap.
struct SplitCounts {
  uint32_t started = 0;
  uint32_t switched = 0;
  uint32_t finished = 0;

  bool operator==(const SplitCounts&) const = default;
};

// Immutable, thread-safe and cheap to copy.
class ShardMap {
 public:
  // Has no shards, and finds none.
  ShardMap();
  // The map of a new cluster.
  explicit ShardMap(uint32_t shard_count);
  // The map of a cluster that still routes every passage by its whole ID, as releases before 0.3.0 did.
  static ShardMap create_legacy(uint32_t shard_count);
  // Fails with kCorruption if the counts of the splits contradict each other.
  [[nodiscard]] static Result<ShardMap> decode(const proto::ShardMap& message);
  proto::ShardMap encode() const;

  // Counts the stages of the migration, and no splits.
  uint64_t get_version() const;
  // Whether the passages of a document are still spread over all shards.
  bool is_legacy() const { return get_version() == 0; }
  // True for a legacy map and its successor. Such a cluster accepts no write. See migration/moves/protocol.h.
  bool is_migrating() const;

  // The shards that hold the keys, ascending.
  std::span<const ShardId> get_shards() const;
  std::vector<ShardId> list_shards() const { return {get_shards().begin(), get_shards().end()}; }
  // One above the greatest ShardId that the cluster has ever had, including those that are being copied.
  uint32_t get_shard_id_limit() const;

  ShardId find_passage_shard(std::string_view passage_id) const;
  // Unless is_legacy(), this shard holds all passages of the document.
  ShardId find_document_shard(std::string_view document_id) const;

  const SplitCounts& get_split_counts() const;
  ShardMap with_split_counts(SplitCounts counts) const;
  bool has_unfinished_split() const { return get_split_counts().finished < get_split_counts().started; }
  // Whether its children have replaced it.
  bool is_split(ShardId shard) const { return to_underlying(shard) < get_split_counts().switched; }
  // Whether its replicas are deleted. The floor shard stays after its split, without passages.
  bool is_removed(ShardId shard) const;
  // Whether it exists, and has not replaced its parent yet.
  bool is_pending_child(ShardId shard) const;
  // Whether it is the parent or a child of a split that has started and not finished.
  bool is_in_unfinished_split(ShardId shard) const;
  // The shards of get_shards() that hold the keys of a present or former one.
  std::vector<ShardId> list_successors(ShardId shard) const;

  // These do not depend on which splits have happened.
  uint32_t get_bucket_count() const;
  std::array<ShardId, 2> get_children(ShardId parent) const;
  std::optional<ShardId> find_parent(ShardId shard) const;
  bool is_self_or_ancestor(ShardId ancestor, ShardId shard) const;
  double compute_key_share(ShardId shard) const;
  // routing_hash is hash_bytes() of a routing key.
  bool covers_hash(ShardId shard, uint64_t routing_hash) const;
  bool covers_passage(ShardId shard, std::string_view passage_id) const;

 private:
  struct Contents;

  explicit ShardMap(Contents contents);
  // In a map that has split the shards below split_count.
  ShardId find_shard(uint64_t routing_hash, uint32_t split_count) const;

  std::shared_ptr<const Contents> contents_;
};

// A cluster of a release before 0.3.0 has no map, and shard_count shards. message must be valid.
ShardMap decode_shard_map(const proto::ShardMap& message, uint32_t shard_count);

// Raises map to everything that `other`, a map of the same cluster, knows. Returns whether that has changed
// it.
bool merge_shard_map(proto::ShardMap& map, const proto::ShardMap& other);

}  // namespace driftless
