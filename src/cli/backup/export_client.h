// The gateway's export endpoints. Each call retries through failovers and overload.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/client/client_options.h"
#include "embedding/model/model_bundle.h"

namespace driftless {

struct ExportCursor {
  ShardId shard{};
  std::string snapshot = "new";
  Version after_version = 0;
  uint64_t line_count = 0;  // Of the snapshot's earlier pages.
};

struct ExportPage {
  std::string lines;
  std::vector<std::string> incomplete_documents;  // As in BackupManifest.
  // Unset on the snapshot's last page.
  std::optional<ExportCursor> next;
};

// Every call fails if its reply is damaged, or comes from another cluster than the first. None needs a
// controller. Thread-safe.
class ExportClient {
 public:
  // client must outlive the result.
  [[nodiscard]] static Result<ExportClient> connect(GatewayClient& client);

  // These two are as of connect().
  const std::vector<ShardId>& get_shards() const { return shards_; }
  uint64_t get_passage_count() const { return passage_count_; }

  // Of the space that queries run in.
  [[nodiscard]] Result<ModelBundlePointer> fetch_model() const;
  [[nodiscard]] Result<std::string> fetch_key_lines() const;
  // Fails with kNotFound if the cursor's snapshot is lost, and with kCorruption if its pages end with another
  // number of lines than it has passages.
  [[nodiscard]] Result<ExportPage> fetch_page(const ExportCursor& cursor) const;

 private:
  ExportClient(GatewayClient& client, std::string_view cluster_id)
      : client_(&client), cluster_id_(cluster_id) {}

  Status check_response(std::string_view target, const HttpResponse& response) const;
  Result<HttpResponse> send_request(const HttpRequest& request) const;

  GatewayClient* client_;
  std::string cluster_id_;
  std::vector<ShardId> shards_;
  uint64_t passage_count_ = 0;
};

}  // namespace driftless
