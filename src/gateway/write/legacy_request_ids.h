// The request IDs of release 0.2.0. The rules are frozen. Has no I/O.
#pragma once

#include <set>

#include "gateway/write/write_batch.h"
#include "placement/shard_map.h"

namespace driftless {

// If that release has applied any part of a request, one of the shards has a record under request_id.
struct LegacyRecordKey {
  std::string request_id;
  std::set<ShardId> shards;  // As that release numbered them.
};

// body is unset for a delete.
LegacyRecordKey identify_legacy_passage_write(const WriteOrigin& origin, const ShardMap& legacy_map,
                                              const std::string& id, std::optional<std::string_view> body,
                                              const proto::WriteCondition& condition);
LegacyRecordKey identify_legacy_bulk(const WriteOrigin& origin, const ShardMap& legacy_map,
                                     std::string_view body);
LegacyRecordKey identify_legacy_documents(const WriteOrigin& origin, std::string_view body);
LegacyRecordKey identify_legacy_filter_change(const WriteOrigin& origin, std::string_view body);

}  // namespace driftless
