// The HTTP headers that `backup` and `restore` share with the gateway.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace driftless {

// On every reply of /v1/export, so that a backup through a load balancer cannot span two clusters.
inline constexpr std::string_view kClusterIdHeader = "Driftless-Cluster-Id";
inline constexpr std::string_view kPageDigestHeader = "Driftless-Page-Digest";
inline constexpr std::string_view kNextCursorHeader = "Driftless-Next-Cursor";
inline constexpr std::string_view kPassageCountHeader = "Driftless-Passage-Count";
// Marks a bulk write as that of a restore. See proto::RestoreState::attempt_id.
inline constexpr std::string_view kRestoreAttemptHeader = "Driftless-Restore-Attempt";

// The range of max_bytes in a request to /v1/export/documents.
inline constexpr size_t kMinDocumentExportBytes = size_t{32} << 20;
inline constexpr size_t kMaxDocumentExportBytes = size_t{512} << 20;

inline std::string format_page_digest(uint64_t digest) {
  return fmt::format("{:016x}", digest);
}

}  // namespace driftless
