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

struct DocumentExportRequest {
  std::vector<std::string> document_ids;
  // By shard: the caller has every live passage of these documents up to this version.
  std::vector<Version> exported_versions;
  // A larger document takes several replies, each of which lists all its passages.
  size_t max_bytes = 0;
};

struct ExportedDocuments {
  // For each document of a prefix of the requested ones, the N of all its passages ID#N.
  std::vector<std::vector<uint64_t>> passage_indexes;
  std::string lines;  // Of the passages that the caller lacks.
  // If the prefix is empty, lines has only a part of the first document, and these versions continue it.
  std::vector<Version> exported_versions;
  std::vector<proto::UnfinishedDocument> unfinished_documents;
};

// Reads the documents under their lock.
Task<Result<ExportedDocuments>> export_documents(const GatewayContext& context, const ApiRequest& request,
                                                 const DocumentExportRequest& export_request);

}  // namespace driftless
