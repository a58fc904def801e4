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
inline constexpr std::string_view kRevocationListFile = "ca.crl";
inline constexpr std::string_view kMemberCertificateFile = "member.crt";
inline constexpr std::string_view kMemberKeyFile = "member.key";
inline constexpr std::string_view kMetricsCertificateFile = "metrics.crt";
inline constexpr std::string_view kMetricsKeyFile = "metrics.key";

// The only extended key usage of a metrics certificate. Without clientAuth, every TLS server that trusts the
// authority refuses it by default, etcd included. The OID is derived from a UUID in small arcs, because Go
// cannot parse the 128-bit arc of the form under 2.25.
inline constexpr const char* kMetricsKeyUsageOid =
    "1.2.840.113556.1.8000.2554.48813.20471.7352.19054.41207.9163524.5530871";

// The verified certificate that a peer has presented.
enum class PeerCertificate { kNone, kMetrics, kMember };

struct TlsOptions {
  // Verifies the peer. If empty, the system's authorities do.
  std::filesystem::path authority_file;
  // Lists the peer certificates that are refused. It may be empty or missing, and may change later.
  std::filesystem::path revocation_file;
  // This side's identity. A client may leave both empty.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // Whether a server refuses a client without a certificate.
  bool requires_peer_certificate = true;
  // Set it only on a server that restricts what such a client may request.
  bool accepts_metrics_certificate = false;
  // If set, failed handshakes are logged, and counted with this value of the label "peer".
  std::string peer_label;
};

// Returns the options of a cluster member: mutual TLS with the files in tls_directory.
TlsOptions make_member_tls_options(const std::filesystem::path& tls_directory);

// Holds the certificates. A null pointer means plain TCP. A client also verifies the server's host name.
class TlsContext;
using TlsContextPointer = std::shared_ptr<const TlsContext>;

[[nodiscard]] Result<TlsContextPointer> load_tls_context(const TlsOptions& options);

}  // namespace driftless
