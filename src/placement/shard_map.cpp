#include "placement/shard_map.h"

#include <algorithm>
#include <map>
#include <vector>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "proto/shard_map.pb.h"

namespace driftless {

struct ShardMap::Contents {
  uint64_t version = 0;
  uint32_t bucket_count = 0;
  bool is_migrating = false;
  // By bucket and first hash, for the buckets that have been split.
  std::map<std::pair<uint32_t, uint64_t>, ShardId> split_ranges;
  std::vector<ShardId> shards;

  bool is_split(uint32_t bucket) const { return split_ranges.contains({bucket, 0}); }

  // Derives `shards` from the other fields.
  static std::shared_ptr<const Contents> complete(Contents contents) {
    contents.shards.clear();
    for (uint32_t bucket = 0; bucket < contents.bucket_count; ++bucket) {
      if (!contents.is_split(bucket)) {
        contents.shards.push_back(ShardId{bucket});
      }
    }
    for (const auto& [start, shard] : contents.split_ranges) {
      contents.shards.push_back(shard);
    }
    std::ranges::sort(contents.shards);
    return std::make_shared<const Contents>(std::move(contents));
  }
};

ShardMap::ShardMap() : ShardMap(0) {}

ShardMap::ShardMap(uint32_t shard_count)
    : contents_(Contents::complete({.version = 1, .bucket_count = shard_count})) {}

ShardMap ShardMap::create_legacy(uint32_t shard_count) {
  return ShardMap(Contents::complete({.version = 0, .bucket_count = shard_count}));
}

Result<ShardMap> ShardMap::decode(const proto::ShardMap& message) {
  Contents contents{.version = message.version(),
                    .bucket_count = message.bucket_count(),
                    .is_migrating = message.is_migrating()};
  for (const proto::ShardRange& range : message.split_ranges()) {
    const bool is_new =
        contents.split_ranges.emplace(std::pair(range.bucket(), range.first_hash()), ShardId{range.shard()})
            .second;
    if (!is_new || range.bucket() >= contents.bucket_count || range.shard() < contents.bucket_count ||
        !contents.is_split(range.bucket())) {
      return make_error(ErrorCode::kCorruption,
                        "shard map {} has an invalid range: bucket={}, first_hash={}, shard={}",
                        contents.version, range.bucket(), range.first_hash(), range.shard());
    }
  }
  ShardMap map(Contents::complete(std::move(contents)));
  if (const auto duplicate = std::ranges::adjacent_find(map.get_shards());
      duplicate != map.get_shards().end()) {
    return make_error(ErrorCode::kCorruption, "shard map {} has two ranges of shard {}", map.get_version(),
                      to_underlying(*duplicate));
  }
  return map;
}

proto::ShardMap ShardMap::encode() const {
  proto::ShardMap message;
  message.set_version(contents_->version);
  message.set_bucket_count(contents_->bucket_count);
  message.set_is_migrating(contents_->is_migrating);
  for (const auto& [start, shard] : contents_->split_ranges) {
    proto::ShardRange& range = *message.add_split_ranges();
    range.set_bucket(start.first);
    range.set_first_hash(start.second);
    range.set_shard(to_underlying(shard));
  }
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

// A split adds greater IDs than it removes, so the greatest one is always in use.
uint32_t ShardMap::get_shard_id_limit() const {
  return contents_->shards.empty() ? 0 : to_underlying(contents_->shards.back()) + 1;
}

std::optional<HashRange> ShardMap::find_range(ShardId shard) const {
  if (const uint32_t bucket = to_underlying(shard); bucket < contents_->bucket_count) {
    return contents_->is_split(bucket) ? std::nullopt : std::optional(HashRange{.bucket = bucket});
  }
  const auto& ranges = contents_->split_ranges;
  const auto entry = std::ranges::find(ranges, shard, [](const auto& range) { return range.second; });
  if (entry == ranges.end()) {
    return std::nullopt;
  }
  HashRange range{.bucket = entry->first.first, .first_hash = entry->first.second};
  if (const auto next = std::next(entry); next != ranges.end() && next->first.first == range.bucket) {
    range.last_hash = next->first.second - 1;
  }
  return range;
}

ShardId ShardMap::find_passage_shard(std::string_view passage_id) const {
  return find_document_shard(is_legacy() ? passage_id : get_routing_key(passage_id));
}

ShardId ShardMap::find_document_shard(std::string_view document_id) const {
  const uint64_t hash = hash_bytes(document_id);
  const uint32_t bucket = compute_jump_hash(hash, contents_->bucket_count);
  return contents_->is_split(bucket) ? std::prev(contents_->split_ranges.upper_bound({bucket, hash}))->second
                                     : ShardId{bucket};
}

Result<ShardMap> ShardMap::split_shard(ShardId parent) const {
  const std::optional<HashRange> range = find_range(parent);
  if (is_migrating() || !range || range->first_hash == range->last_hash) {
    return make_error(ErrorCode::kInvalidArgument, "shard {} cannot be split in shard map {}",
                      to_underlying(parent), get_version());
  }
  Contents contents = *contents_;
  ++contents.version;
  const uint64_t middle_hash = range->first_hash + (range->last_hash - range->first_hash) / 2 + 1;
  contents.split_ranges[{range->bucket, range->first_hash}] = ShardId{get_shard_id_limit()};
  contents.split_ranges[{range->bucket, middle_hash}] = ShardId{get_shard_id_limit() + 1};
  return ShardMap(Contents::complete(std::move(contents)));
}

}  // namespace driftless
