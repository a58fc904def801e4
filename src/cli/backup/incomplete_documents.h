// Keeps a restored cluster from presenting a document that a failed write of 0.2.0 has left incomplete.
#pragma once

#include "cli/backup/manifest.h"
#include "cli/client/client_options.h"

namespace driftless {

// Call it between the restore's passages and its end. It puts one passage of each such document again, with
// the mark.
[[nodiscard]] Status mark_incomplete_documents(GatewayClient& client, const std::filesystem::path& directory,
                                               const BackupManifest& manifest, uint64_t attempt_id);

}  // namespace driftless
