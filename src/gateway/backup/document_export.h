// What a backup needs so that each of its documents is one whole version. docs/internals/backup.md has the
// protocol. The context must have a topology.
#pragma once

#include <set>
#include <span>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "proto/write.pb.h"

namespace driftless {

// The documents are those that were locked or unfinished just before or just after the versions were read.
struct ExportState {
  std::vector<Version> last_versions;               // By shard.
  std::vector<Version> max_deleted_first_versions;  // By shard. As in proto::DocumentLockTable.
  std::set<uint64_t> locked_id_hashes;
  std::set<std::string> unfinished_id_digests;  // Hexadecimal.
};

Task<Result<ExportState>> read_export_state(const GatewayContext& context);

struct ExportedDocuments {
  size_t document_count = 0;
  std::string lines;
  std::vector<proto::UnfinishedDocument> unfinished_documents;
};

// Reads a non-empty prefix of document_ids under their lock.
Task<Result<ExportedDocuments>> export_documents(const GatewayContext& context, const ApiRequest& request,
                                                 std::span<const std::string> document_ids);

}  // namespace driftless
