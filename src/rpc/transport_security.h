// TLS settings, shared by RPC and HTTP endpoints.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "common/result.h"

namespace driftless {

// The files of a TLS directory. The authority's key is needed only to issue certificates.
inline constexpr std::string_view kAuthorityCertificateFile = "ca.crt";
inline constexpr std::string_view kAuthorityKeyFile = "ca.key";
inline constexpr std::string_view kMemberCertificateFile = "member.crt";
inline constexpr std::string_view kMemberKeyFile = "member.key";

struct TlsOptions {
  // Verifies the peer. If empty, the system's authorities do.
  std::filesystem::path authority_file;
  // This side's identity. A client may leave both empty.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // Whether a server refuses a client without a certificate.
  bool requires_peer_certificate = true;
};

// Returns the options of a cluster member: mutual TLS with the files in tls_directory.
TlsOptions make_member_tls_options(const std::filesystem::path& tls_directory);

// Holds the certificates. A null pointer means plain TCP. A client also verifies the server's host name.
class TlsContext;
using TlsContextPointer = std::shared_ptr<const TlsContext>;

[[nodiscard]] Result<TlsContextPointer> load_tls_context(const TlsOptions& options);

}  // namespace driftless
