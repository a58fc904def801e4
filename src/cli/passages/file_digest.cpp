#include "cli/passages/file_digest.h"

#include <fmt/format.h>

#include <filesystem>

#include "common/files/file.h"
#include "common/hash.h"

namespace driftless {

std::string compute_content_digest(const std::string& path, std::string_view declarations) {
  constexpr size_t kBytesDigestBytes = 12;
  constexpr size_t kDeclarationsDigestBytes = 8;
  constexpr uintmax_t kMaxFileBytes = uintmax_t{2} << 30;
  std::error_code error;
  if (std::filesystem::file_size(path, error) > kMaxFileBytes || error) {
    return "";
  }
  return read_file(path)
      .map([&](const std::string& bytes) {
        return fmt::format("sha-{}.{}", encode_hex(compute_sha256(bytes).substr(0, kBytesDigestBytes)),
                           encode_hex(compute_sha256(declarations).substr(0, kDeclarationsDigestBytes)));
      })
      .value_or("");
}

std::string format_stored_digest(std::string_view content_digest, size_t document_count) {
  return fmt::format("{}/{}", content_digest, document_count);
}

}  // namespace driftless
