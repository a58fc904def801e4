#include "gateway/api/search_cursor.h"

#include <absl/strings/escaping.h>

#include "common/hash.h"
#include "common/limits.h"

namespace driftless {
namespace {

constexpr uint32_t kCursorFormatVersion = 1;

uint64_t compute_checksum(const proto::Cursor& cursor, const SearchRequest& request) {
  uint64_t seed = cursor.space() + 2 * uint64_t{cursor.distance()} + (request.collapse ? 1 : 0);
  for (const proto::ExcludedShard& exclusion : cursor.excluded()) {
    seed = hash_bytes(exclusion.SerializeAsString(), seed);
  }
  return hash_bytes(cursor.id() + request.collapse_field,
                    hash_bytes(request.query, seed) + cursor.hit_count());
}

bool has_valid_exclusions(const proto::Cursor& cursor) {
  return std::ranges::adjacent_find(cursor.excluded(), std::greater_equal(), &proto::ExcludedShard::shard) ==
             cursor.excluded().end() &&
         std::ranges::all_of(cursor.excluded(), [](const proto::ExcludedShard& exclusion) {
           return exclusion.reason() >= proto::EXCLUSION_UNREACHABLE &&
                  exclusion.reason() <= proto::EXCLUSION_REPAIRING;
         });
}

}  // namespace

std::string format_cursor(const SearchRequest& request, SpaceId space, const SearchHit& last_hit,
                          std::span<const ShardExclusion> excluded) {
  proto::Cursor cursor;
  cursor.set_format_version(kCursorFormatVersion);
  cursor.set_space(to_underlying(space));
  cursor.set_distance(last_hit.distance);
  cursor.set_id(last_hit.id);
  if (!request.collapse_field.empty()) {
    cursor.set_hit_count(
        std::min(kMaxCollapsedHitCount, request.k + (request.cursor ? request.cursor->hit_count : 0)));
  }
  for (const ShardExclusion& exclusion : excluded) {
    proto::ExcludedShard& message = *cursor.add_excluded();
    message.set_shard(to_underlying(exclusion.shard));
    message.set_reason(exclusion.reason);
  }
  cursor.set_checksum(compute_checksum(cursor, request));
  return absl::WebSafeBase64Escape(cursor.SerializeAsString());
}

Result<SearchCursor> parse_cursor(std::string_view text, const SearchRequest& request) {
  std::string bytes;
  proto::Cursor cursor;
  if (!absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes) || !cursor.ParseFromString(bytes) ||
      cursor.format_version() != kCursorFormatVersion || cursor.id().size() > kMaxIdBytes ||
      cursor.hit_count() > kMaxCollapsedHitCount || !has_valid_exclusions(cursor) ||
      cursor.checksum() != compute_checksum(cursor, request)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cursor is invalid: expected the next_cursor of a search with the same query and collapse");
  }
  SearchCursor result{SpaceId{cursor.space()}, cursor.distance(), cursor.id(), cursor.hit_count()};
  for (const proto::ExcludedShard& exclusion : cursor.excluded()) {
    result.excluded.push_back({ShardId{exclusion.shard()}, exclusion.reason()});
  }
  return result;
}

}  // namespace driftless
