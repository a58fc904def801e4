// The gateway's export endpoints. Each call retries through failovers and overload.
#pragma once

#include <optional>
#include <string>

#include "cli/client/client_options.h"
#include "embedding/model/model_bundle.h"

namespace driftless {

struct ExportCursor {
  ShardId shard{};
  std::string after = "0";
  uint64_t line_count = 0;  // Of the shard's earlier pages.
};

struct ExportPage {
  std::string lines;
  // Unset on the shard's last page.
  std::optional<ExportCursor> next;
};

struct ExportSettings {
  ModelBundlePointer model;  // Of the space that queries run in.
  uint32_t shard_count = 0;
};

// Unlike the cluster state, this needs no controller.
[[nodiscard]] Result<ExportSettings> fetch_export_settings(GatewayClient& client);
// Fails with kCorruption if the page is damaged, or if it is the last one and the shard has more passages
// than its pages had lines.
[[nodiscard]] Result<ExportPage> fetch_page(GatewayClient& client, const ExportCursor& cursor);

}  // namespace driftless
