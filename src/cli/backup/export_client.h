// The gateway's export endpoints. Each call retries through failovers and overload.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cli/client/client_options.h"
#include "embedding/model/model_bundle.h"

namespace driftless {

struct ExportCursor {
  ShardId shard{};
  Version after_version = 0;
  uint64_t line_count = 0;  // Of the shard's earlier pages.
};

struct ExportPage {
  ExportCursor cursor;
  std::string lines;
  // Unset on the shard's last page.
  std::optional<ExportCursor> next;
};

// The reply of GET /v1/export/state.
struct ClusterWriteState {
  std::vector<Version> last_versions;  // By shard.
  // By shard: the highest version of a passage ID#0 that was deleted singly or by filter.
  std::vector<Version> max_deleted_first_versions;
  std::set<uint64_t> locked_id_hashes;
  std::set<std::string> unfinished_id_digests;

  bool has_open_writes() const { return !locked_id_hashes.empty() || !unfinished_id_digests.empty(); }
  // Whether a write of the document was running or had failed.
  bool has_open_write(std::string_view document_id) const;
};

// The reply of POST /v1/export/documents.
struct ExportedDocumentPage {
  std::vector<std::vector<uint64_t>> passage_indexes;  // By document.
  std::vector<Version> exported_versions;
  std::string lines;
  std::vector<std::string> unfinished_documents;  // As in BackupManifest.
};

// Every call fails if its reply is damaged, or comes from another cluster than the first. None needs a
// controller. Thread-safe.
class ExportClient {
 public:
  // client must outlive the result.
  [[nodiscard]] static Result<ExportClient> connect(GatewayClient& client);

  [[nodiscard]] Result<ClusterWriteState> fetch_write_state() const;
  // Of the space that queries run in.
  [[nodiscard]] Result<ModelBundlePointer> fetch_model() const;
  [[nodiscard]] Result<std::string> fetch_key_lines() const;
  // Fails with kCorruption if the page is the last one, and the shard has more passages than its pages had
  // lines.
  [[nodiscard]] Result<ExportPage> fetch_page(const ExportCursor& cursor) const;
  // Returns the IDs of the live passages with a version above after_version and up to last_version.
  [[nodiscard]] Result<std::set<std::string>> fetch_live_ids(ShardId shard, Version after_version,
                                                             Version last_version) const;
  // Returns the passages after exported_versions of one whole version of each document in a prefix of
  // document_ids. If that is empty, it returns a part of the first document, and the versions that continue
  // it.
  [[nodiscard]] Result<ExportedDocumentPage> fetch_documents(std::span<const std::string> document_ids,
                                                             const std::vector<Version>& exported_versions,
                                                             size_t max_bytes) const;

 private:
  ExportClient(GatewayClient& client, std::string_view cluster_id)
      : client_(&client), cluster_id_(cluster_id) {}

  Result<HttpResponse> send_request(const HttpRequest& request) const;

  GatewayClient* client_;
  std::string cluster_id_;
};

}  // namespace driftless
