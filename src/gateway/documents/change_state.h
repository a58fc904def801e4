// Identifies a write that spans shards, and reads what the shards have recorded about its earlier attempts.
// The context must have a topology.
#pragma once

#include <map>
#include <span>

#include "gateway/write/write_batch.h"
#include "replication/log_position.h"

namespace driftless {

// Stands for the text in proto::ReplacedFields.
inline constexpr uint64_t kTextFieldHash = 0;
// The name of a metadata field in proto::ReplacedFields.
uint64_t hash_field_name(std::string_view name);

// Returns the same ID for requests with the same idempotency key, API key, route and content.
// Returns an empty string if the request has no idempotency key.
std::string compute_change_id(const WriteOrigin& origin, std::string_view route, std::string_view content);
// Returns the ID of a part of a change, or an empty string if change_id is empty.
std::string derive_change_id(std::string_view change_id, std::string_view part);
inline std::string derive_progress_id(std::string_view change_id) {
  return derive_change_id(change_id, "progress");
}

std::string compute_id_digest(std::string_view document_id);

Task<Result<proto::ChangeState>> read_change_state(const GatewayContext& context, ShardId shard,
                                                   proto::ChangeStateRequest request);

using UnfinishedDocuments = std::map<std::string, proto::UnfinishedDocument, std::less<>>;  // By ID.

struct LockShardState {
  UnfinishedDocuments unfinished_documents;
  std::optional<proto::ChangeRecord> record;
  LogPosition position{};
};

// change_id may be empty.
Task<Result<LockShardState>> read_lock_shard(const GatewayContext& context,
                                             std::span<const std::string> document_ids,
                                             std::string change_id);

// Returns each shard's last version, its lock table, and its progress of the change.
Task<Result<std::vector<proto::ChangeState>>> read_progress(const GatewayContext& context,
                                                            const std::string& change_id);

}  // namespace driftless
