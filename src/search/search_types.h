// A search as the API states it, and its answer.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "common/concurrency/memory_budget.h"
#include "common/types.h"
#include "common/value_digest.h"
#include "proto/search.pb.h"
#include "search/shared_text.h"

namespace driftless {

// Searches for more hits have limits of their own, so that they cannot delay or displace ordinary ones.
inline constexpr uint32_t kMaxOrdinaryK = 128;

// The rejection of a search whose schema_version is old.
inline constexpr std::string_view kOldSchemaRejection = "the schema has changed during the search";

struct ShardExclusion {
  ShardId shard{};
  proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;

  bool operator==(const ShardExclusion&) const = default;
};

// The last hit of the previous page.
struct SearchCursor {
  SpaceId space{};
  uint32_t distance = 0;
  std::string id;
  uint32_t hit_count = 0;  // With collapse_field: the hits of all previous pages.
  // The shards that the previous pages have left out, in ascending order. This page leaves them out too.
  std::vector<ShardExclusion> excluded;
};

// Selects the first k / n hits of each of n groups.
struct MemberSearch {
  std::string filter;  // Replaces that of the SearchRequest.
  uint32_t k = 0;
  std::vector<ValueDigest> group_keys;
};

struct SearchRequest {
  std::string query;
  uint32_t k = 10;
  // Set by "rerank": the request's k. The field above is then the number of hits to reorder.
  std::optional<uint32_t> reranked_hit_count;
  // JSON text: the conjunction of the request's filter and the caller's. Empty accepts all passages.
  std::string filter;
  bool collapse = false;       // By text.
  std::string collapse_field;  // From encode_grouping(), or empty.
  // Unless zero, k counts groups. See search_groups(), which alone reads it.
  uint32_t hits_per_group = 0;
  // See IndexQuery::group_keys. The cursor then gives only the space and the excluded shards.
  std::vector<ValueDigest> group_keys;
  // With collapse_field. They read each shard in the same state as this search. Needs cluster version 2.
  std::vector<MemberSearch> member_searches;
  std::optional<double> min_score;
  // Set if filter or collapse_field depends on the schema. A shard with a later one rejects the search.
  std::optional<uint64_t> schema_version;
  std::optional<SearchCursor> cursor;
  bool allow_partial = true;
  bool is_batch = false;  // Yields to the other searches, which are interactive.
  std::chrono::milliseconds timeout{1000};
  // Set on a node, whose `timeout` is only the time that remains.
  std::optional<std::chrono::milliseconds> client_timeout;
  std::stop_token cancellation;
  // Grows by the hits and their texts as they arrive. Null sets no limit.
  std::shared_ptr<MemoryReservation> memory;

  bool follows_partial_page() const { return cursor && !cursor->excluded.empty(); }
  bool is_collapsed() const { return collapse || !collapse_field.empty(); }
  size_t count_max_hits() const {
    size_t hit_count = k;
    for (const MemberSearch& search : member_searches) {
      hit_count += search.k;
    }
    return hit_count;
  }
  [[nodiscard]] Status reserve_memory(size_t byte_count) const {
    return memory ? memory->try_grow(byte_count) : Status();
  }
};

struct SearchHit {
  std::string id;
  uint32_t distance = 0;
  Version version = 0;
  // The index in RouteTable::nodes of the node that scanned it. Unset on that node.
  std::optional<uint32_t> node;
  // In a collapsed search, a digest of the text or of the field's values. Zero if the passage lacks the
  // field.
  ValueDigest collapse_key = 0;
  uint64_t copy_count = 0;  // With collapse: the passages that have this text.
  SharedText text;
  SharedText metadata;
  double score = 0;  // Set when the distance has been verified.
  std::optional<double> rerank_score;
  std::optional<uint32_t> group_index;  // With hits_per_group: the rank of its group on the page.
  bool is_member = false;               // It answers a MemberSearch. In a list, such hits come last.
};

inline size_t count_hit_bytes(std::span<const SearchHit> hits) {
  size_t byte_count = 0;
  for (const SearchHit& hit : hits) {
    byte_count += sizeof(hit) + hit.id.size() + hit.text.size() + hit.metadata.size();
  }
  return byte_count;
}

// The time that a search has spent in each stage.
struct SearchTimes {
  Duration batch{};
  Duration scan{};
  Duration node{};  // The part of `scan` that the slowest node has reported as its own.
  Duration fetch{};
  bool has_repeated_scan = false;
};

// Exact over all shards that are not excluded.
struct SearchAnswer {
  std::vector<SearchHit> hits;
  std::vector<SearchHit> member_hits;  // Of all member_searches. They end `hits` until they are verified.
  SpaceId space{};
  uint32_t shard_count = 0;
  std::vector<ShardExclusion> excluded;  // Ordered by shard.
  std::string next_cursor;               // Empty on the last page.
  SearchTimes times;
};

}  // namespace driftless
