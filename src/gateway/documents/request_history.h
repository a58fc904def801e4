// Finds the documents that others have changed since the first attempt of a request with several groups.
//
// A group that an attempt has begun marks its documents, and GroupRepetition decides about those. A group
// that none has begun has no marks. Its documents are compared with the shards' state before the first group.
#pragma once

#include "gateway/documents/change_state.h"
#include "gateway/documents/document_change.h"

namespace driftless {

// For one attempt. The context must have a topology.
class RequestHistory {
 public:
  // change_id is that of the whole request.
  RequestHistory(const GatewayContext& context, std::string_view change_id);

  // Lists the documents that are about to be deleted, as later writes for all requests but this one.
  void add_deletes(std::span<const std::string> ids, std::span<const DocumentChange> changes,
                   proto::ChangeStateUpdate& update) const;

  // Unset until a group has begun, or has found the record of an earlier attempt.
  const std::optional<proto::RequestStart>& get_start() const { return start_; }
  // The arguments were read under the lock of the first group.
  void begin_request(std::span<const Version> last_versions, LogPosition lock_shard_position);
  // Call it with each record of a group that an earlier attempt has left.
  void add_record(const proto::ChangeRecord& record);
  // Call it after each group, so that its writes do not count as those of others.
  Task<Status> add_own_writes(const std::string& change_id);

  // Sets has_later_write in changes, which has the stored state. The caller holds the documents' lock.
  Task<Status> mark_later_writes(std::span<const DocumentLine> lines, std::span<const std::string> ids,
                                 std::span<DocumentChange> changes) const;

 private:
  bool has_later_put(std::string_view document_id, const DocumentChange& change,
                     const proto::RequestStart& start) const;

  const GatewayContext& context_;
  const uint64_t request_hash_;
  std::optional<proto::RequestStart> start_;
  bool is_repeated_ = false;
  // The first version of each range that the request has written, by its shard index and last version.
  std::map<std::pair<size_t, Version>, Version> own_versions_;
};

}  // namespace driftless
