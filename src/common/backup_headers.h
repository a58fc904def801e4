// The HTTP headers that `backup` and `restore` share with the gateway.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "common/hash.h"

namespace driftless {

// On every reply of /v1/export, so that a backup through a load balancer cannot span two clusters.
inline constexpr std::string_view kClusterIdHeader = "Driftless-Cluster-Id";
inline constexpr std::string_view kPageDigestHeader = "Driftless-Page-Digest";
inline constexpr std::string_view kNextCursorHeader = "Driftless-Next-Cursor";
inline constexpr std::string_view kPassageCountHeader = "Driftless-Passage-Count";
inline constexpr std::string_view kSnapshotHeader = "Driftless-Snapshot";
// Of a page: the digests of the documents that an earlier release has left incomplete, separated by commas.
// In a bulk write of a restore, any value gives that mark to the documents of all its lines.
inline constexpr std::string_view kIncompleteDocumentsHeader = "Driftless-Incomplete-Documents";
// Marks a bulk write as that of a restore. See proto::RestoreState::attempt_id.
inline constexpr std::string_view kRestoreAttemptHeader = "Driftless-Restore-Attempt";

// With any value, the lines of a bulk write are from an export. See proto::WallProtection::is_export.
inline constexpr std::string_view kExportLinesHeader = "Driftless-Export-Lines";

// Identifies a document in a backup's manifest.
inline std::string compute_document_digest(std::string_view document_id) {
  return encode_hex(compute_sha256(document_id).substr(0, 16));
}

inline std::string format_page_digest(uint64_t digest) {
  return fmt::format("{:016x}", digest);
}

}  // namespace driftless
