// Which shard holds a passage or a document.
//
// An ID's routing key is the document's ID for a passage of a document, and otherwise the whole ID. The key's
// XXH3-64 selects a bucket by the jump consistent hash, and then one of that bucket's hash ranges, each of
// which is a shard. A bucket starts as one range, whose shard has the bucket's number. A split replaces a
// shard by two new ones, so a ShardId always stands for the same keys, and is never reused.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "common/result.h"
#include "common/types.h"

namespace driftless {
namespace proto {
class ShardMap;
}

// The keys of one shard. Both bounds are inclusive.
struct HashRange {
  uint32_t bucket = 0;
  uint64_t first_hash = 0;
  uint64_t last_hash = std::numeric_limits<uint64_t>::max();

  bool operator==(const HashRange&) const = default;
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
  // Fails with kCorruption unless the ranges cover each bucket exactly once, each with a shard of its own.
  [[nodiscard]] static Result<ShardMap> decode(const proto::ShardMap& message);
  proto::ShardMap encode() const;

  // Of two maps of one cluster, that with the higher version is the later one.
  uint64_t get_version() const;
  // Whether the passages of a document are still spread over all shards.
  bool is_legacy() const { return get_version() == 0; }
  // True for a legacy map and its successor. Such a cluster accepts no write. See migration/moves/protocol.h.
  bool is_migrating() const;

  // Ascending.
  std::span<const ShardId> get_shards() const;
  // One above the greatest ShardId that the cluster has ever had.
  uint32_t get_shard_id_limit() const;
  // Returns nothing unless shard is among get_shards().
  std::optional<HashRange> find_range(ShardId shard) const;

  ShardId find_passage_shard(std::string_view passage_id) const;
  // Unless is_legacy(), this shard holds all passages of the document.
  ShardId find_document_shard(std::string_view document_id) const;

  // Returns the next version, in which two new shards each have one half of parent's range. Fails with
  // kInvalidArgument during the migration, for an unknown parent, and for a range of one hash.
  [[nodiscard]] Result<ShardMap> split_shard(ShardId parent) const;

 private:
  struct Contents;

  explicit ShardMap(std::shared_ptr<const Contents> contents) : contents_(std::move(contents)) {}

  std::shared_ptr<const Contents> contents_;
};

}  // namespace driftless
