// Saves each shard as it was at one log position, so that every document is one whole version.
#pragma once

#include "cli/backup/export_client.h"
#include "cli/backup/manifest.h"

namespace driftless {

// Writes the passage files, and sets the manifest's fields for them. It reads `concurrency` shards at a time,
// and starts a shard over if the replica that holds its snapshot fails. on_progress gets the lines so far.
[[nodiscard]] Status export_passages(const ExportClient& client, const std::filesystem::path& directory,
                                     uint32_t concurrency, BackupManifest& manifest,
                                     Callback<void(uint64_t line_count)> on_progress);

}  // namespace driftless
