// The gateway's export endpoints. Each call retries through failovers and overload.
#pragma once

#include <optional>
#include <string>

#include "cli/client_options.h"
#include "embedding/model_bundle.h"

namespace driftless {

struct ExportCursor {
  uint32_t shard = 0;
  std::string after = "0";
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
[[nodiscard]] Result<ExportPage> fetch_page(GatewayClient& client, const ExportCursor& cursor);

}  // namespace driftless
