// Issues and revokes the certificates for TLS between the members of a cluster, etcd and clients.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

inline constexpr int kAuthorityValidityDays = 3650;

struct CertificateRequest {
  // Holds the authority's certificate and key, which are created if both are absent. It also gets the
  // revocation list, and a copy of each certificate in the subdirectory "issued".
  std::filesystem::path authority_directory;
  // Becomes a TLS directory: the authority's certificate and revocation list, and a new certificate and key.
  std::filesystem::path output_directory;
  // The names and IP addresses of the machine. Its loopback names are added.
  std::vector<std::string> hosts;
  int validity_days = 825;
  // Issues a client certificate that may read only metrics, instead of a member certificate.
  bool is_metrics_only = false;
};

[[nodiscard]] Status issue_certificate(const CertificateRequest& request);

// One of its checks, which changes no file. A mistyped authority directory would otherwise give a machine a
// certificate that no other one trusts.
[[nodiscard]] Status check_same_authority(const CertificateRequest& request);

// Adds the certificates to the revocation list in authority_directory. Changes nothing if one of them is not
// of that authority.
[[nodiscard]] Status revoke_certificates(const std::filesystem::path& authority_directory,
                                         const std::vector<std::filesystem::path>& certificate_paths);

// Returns false if the file is no readable certificate.
bool has_certificate_expired(const std::filesystem::path& path);

}  // namespace driftless
