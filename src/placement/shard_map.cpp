#include "placement/shard_map.h"

#include <algorithm>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "placement/floor_shard.h"
#include "proto/shard_map.pb.h"

namespace driftless {

struct ShardMap::Contents {
  uint64_t version = 0;
  uint32_t bucket_count = 0;
  bool is_migrating = false;
  SplitCounts splits;
  std::vector<ShardId> shards;  // Derived from the other fields.
};

ShardMap::ShardMap(Contents contents) {
  contents.shards.resize(contents.bucket_count + contents.splits.switched);
  std::ranges::generate(contents.shards,
                        [number = contents.splits.switched]() mutable { return ShardId{number++}; });
  contents_ = std::make_shared<const Contents>(std::move(contents));
}

ShardMap::ShardMap() : ShardMap(0) {}

ShardMap::ShardMap(uint32_t shard_count) : ShardMap(Contents{.version = 1, .bucket_count = shard_count}) {}

ShardMap ShardMap::create_legacy(uint32_t shard_count) {
  return ShardMap(Contents{.version = 0, .bucket_count = shard_count});
}

Result<ShardMap> ShardMap::decode(const proto::ShardMap& message) {
  const SplitCounts splits{message.started_split_count(), message.switched_split_count(),
                           message.finished_split_count()};
  if (splits.switched > splits.started || splits.finished > splits.switched) {
    return make_error(ErrorCode::kCorruption,
                      "the shard map has invalid split counts: started={}, switched={}, finished={}",
                      splits.started, splits.switched, splits.finished);
  }
  return ShardMap(Contents{.version = message.version(),
                           .bucket_count = message.bucket_count(),
                           .is_migrating = message.is_migrating(),
                           .splits = splits});
}

proto::ShardMap ShardMap::encode() const {
  proto::ShardMap message;
  message.set_version(contents_->version);
  message.set_bucket_count(contents_->bucket_count);
  message.set_is_migrating(contents_->is_migrating);
  message.set_started_split_count(contents_->splits.started);
  message.set_switched_split_count(contents_->splits.switched);
  message.set_finished_split_count(contents_->splits.finished);
  return message;
}

uint64_t ShardMap::get_version() const {
  return contents_->version;
}

bool ShardMap::is_migrating() const {
  return is_legacy() || contents_->is_migrating;
}

std::span<const ShardId> ShardMap::get_shards() const {
  return contents_->shards;
}

uint32_t ShardMap::get_shard_id_limit() const {
  return contents_->bucket_count + 2 * contents_->splits.started;
}

ShardId ShardMap::find_passage_shard(std::string_view passage_id) const {
  return find_document_shard(is_legacy() ? passage_id : get_routing_key(passage_id));
}

ShardId ShardMap::find_document_shard(std::string_view document_id) const {
  return find_shard(hash_bytes(document_id), contents_->splits.switched);
}

ShardId ShardMap::find_shard(uint64_t routing_hash, uint32_t split_count) const {
  ShardId shard{compute_jump_hash(routing_hash, contents_->bucket_count)};
  for (; to_underlying(shard) < split_count; routing_hash <<= 1U) {
    shard = get_children(shard)[routing_hash >> 63U];
  }
  return shard;
}

const SplitCounts& ShardMap::get_split_counts() const {
  return contents_->splits;
}

ShardMap ShardMap::with_split_counts(SplitCounts counts) const {
  Contents contents = *contents_;
  contents.splits = counts;
  return ShardMap(std::move(contents));
}

bool ShardMap::is_removed(ShardId shard) const {
  return to_underlying(shard) < contents_->splits.finished && shard != kFloorShard;
}

bool ShardMap::is_pending_child(ShardId shard) const {
  return is_in_unfinished_split(shard) &&
         to_underlying(shard) >= contents_->bucket_count + 2 * contents_->splits.switched;
}

bool ShardMap::is_in_unfinished_split(ShardId shard) const {
  const auto is_splitting = [&splits = contents_->splits](ShardId parent) {
    return to_underlying(parent) >= splits.finished && to_underlying(parent) < splits.started;
  };
  const std::optional<ShardId> parent = find_parent(shard);
  return is_splitting(shard) || (parent && is_splitting(*parent));
}

std::vector<ShardId> ShardMap::list_successors(ShardId shard) const {
  if (!is_split(shard)) {
    return {shard};
  }
  const auto [lower_child, upper_child] = get_children(shard);
  std::vector<ShardId> shards = list_successors(lower_child);
  std::ranges::copy(list_successors(upper_child), std::back_inserter(shards));
  return shards;
}

uint32_t ShardMap::get_bucket_count() const {
  return contents_->bucket_count;
}

std::array<ShardId, 2> ShardMap::get_children(ShardId parent) const {
  const uint32_t first_number = contents_->bucket_count + 2 * to_underlying(parent);
  return {ShardId{first_number}, ShardId{first_number + 1}};
}

std::optional<ShardId> ShardMap::find_parent(ShardId shard) const {
  if (to_underlying(shard) < contents_->bucket_count || contents_->bucket_count == 0) {
    return std::nullopt;
  }
  return ShardId{(to_underlying(shard) - contents_->bucket_count) / 2};
}

bool ShardMap::is_self_or_ancestor(ShardId ancestor, ShardId shard) const {
  const std::optional<ShardId> parent = find_parent(shard);
  return shard == ancestor || (shard > ancestor && parent && is_self_or_ancestor(ancestor, *parent));
}

double ShardMap::compute_key_share(ShardId shard) const {
  const std::optional<ShardId> parent = find_parent(shard);
  return parent ? compute_key_share(*parent) / 2 : 1.0 / contents_->bucket_count;
}

// A shard is among those of the map that has split all lower IDs.
bool ShardMap::covers_hash(ShardId shard, uint64_t routing_hash) const {
  return find_shard(routing_hash, to_underlying(shard)) == shard;
}

bool ShardMap::covers_passage(ShardId shard, std::string_view passage_id) const {
  return covers_hash(shard, hash_bytes(get_routing_key(passage_id)));
}

ShardMap decode_shard_map(const proto::ShardMap& message, uint32_t shard_count) {
  return message.version() == 0 ? ShardMap::create_legacy(shard_count) : ShardMap::decode(message).value();
}

bool merge_shard_map(proto::ShardMap& map, const proto::ShardMap& other) {
  // A migration and a split never overlap, and one split decides nothing about another.
  proto::ShardMap merged = other.version() > map.version() ? other : map;
  merged.set_started_split_count(std::max(map.started_split_count(), other.started_split_count()));
  merged.set_switched_split_count(std::max(map.switched_split_count(), other.switched_split_count()));
  merged.set_finished_split_count(std::max(map.finished_split_count(), other.finished_split_count()));
  return std::exchange(map, merged).SerializeAsString() != merged.SerializeAsString();
}

}  // namespace driftless
