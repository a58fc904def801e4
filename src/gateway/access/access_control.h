// Decides on whose behalf a request runs. docs/security.md states the rules.
#pragma once

#include <filesystem>

#include "gateway/access/key_cache.h"
#include "gateway/api/router.h"
#include "security/audit_log.h"

namespace driftless {

struct AccessOptions {
  std::filesystem::path audit_directory;
  // With TLS, a cluster needs credentials even before it has an API key.
  bool uses_tls = false;
  bool listens_on_loopback = true;
};

// Thread-safe.
class AccessControl {
 public:
  AccessControl(AccessOptions options, const KeyCache& keys)
      : options_(std::move(options)), keys_(keys), audit_log_(options_.audit_directory) {}

  // The router's authorizer.
  [[nodiscard]] Result<Caller> authorize_request(const HttpRequest& request, Role required_role);
  // The router's refusal auditor.
  std::shared_ptr<AuditRecord> create_refusal_record(const HttpRequest& request);
  // Fails while the keys are unverified, or the audit log takes no lines.
  [[nodiscard]] Status check_readiness() const;
  // Completes the responses that wait for the audit log.
  void stop() { audit_log_.stop(); }

 private:
  // Returns null for a request without credentials to a cluster that needs none.
  Result<std::shared_ptr<const KeyGrant>> authenticate_request(const HttpRequest& request) const;

  const AccessOptions options_;
  const KeyCache& keys_;
  AuditLog audit_log_;
};

}  // namespace driftless
