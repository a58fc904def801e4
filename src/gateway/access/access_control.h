// Decides on whose behalf a request runs. docs/security.md states the rules.
#pragma once

#include <filesystem>

#include "gateway/access/key_cache.h"
#include "gateway/api/router.h"
#include "security/audit_log.h"
#include "security/identity_provider.h"

namespace driftless {

struct AccessOptions {
  std::filesystem::path audit_directory;
  std::filesystem::path provider_file;
  std::vector<EventLoop*> http_loops;
  // With TLS, a cluster needs credentials even before it has an API key.
  bool uses_tls = false;
  bool listens_on_loopback = true;
  OidcOptions oidc;
};

// Thread-safe.
class AccessControl {
 public:
  AccessControl(AccessOptions options, const KeyCache& keys);

  // Null without one.
  const IdentityProvider* get_identity_provider() const { return identity_provider_.get(); }

  // The router's authorizer.
  [[nodiscard]] Result<Caller> authorize_request(const HttpRequest& request, Role required_role);
  // The router's refusal auditor.
  std::shared_ptr<AuditRecord> create_refusal_record(const HttpRequest& request);
  // The router's credential refresher. It fetches the provider's keys for a token that none of the known ones
  // has signed.
  std::optional<Task<>> refresh_credentials(const HttpRequest& request);
  // Fails while the keys are unverified, or the audit log takes no lines.
  [[nodiscard]] Status check_readiness() const;
  // Completes the responses that wait for the audit log or the provider.
  void stop();

 private:
  // Returns null for a request without credentials to a cluster that needs none.
  Result<std::shared_ptr<const KeyGrant>> authenticate_request(const HttpRequest& request) const;

  const AccessOptions options_;
  const KeyCache& keys_;
  AuditLog audit_log_;
  const std::unique_ptr<IdentityProvider> identity_provider_;
};

}  // namespace driftless
