// How a gateway accepts the users of an OpenID Connect provider. docs/sign-in.md describes each option.
#pragma once

#include "security/signed_token.h"

namespace driftless {

struct OidcOptions {
  TokenRules rules;  // Without an issuer, no token is accepted.
  std::string ca_file;
  std::vector<std::string> read_groups;  // Empty lets every user read.
  std::vector<std::string> write_groups;
  std::vector<std::string> admin_groups;
  // For the dashboard.
  std::string client_id;  // Empty means the audience.
  std::string scope = "openid";
};

// Fails unless url uses HTTPS, or HTTP on loopback.
[[nodiscard]] Status check_provider_url(const std::string& url);

}  // namespace driftless
