// Follows the signing keys of an OpenID Connect provider, and turns its tokens into grants.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <optional>
#include <thread>

#include "common/concurrency/mutex.h"
#include "common/types.h"
#include "security/oidc_options.h"

namespace driftless {

struct KeyGrant;

struct ProviderEndpoints {
  std::string authorization_url;
  std::string token_url;
};

// What one fetch reads from a provider.
struct ProviderDocuments {
  std::string configuration;
  std::string key_set;

  bool operator==(const ProviderDocuments&) const = default;
};

// Keeps the documents for a later process. Only the provider's thread calls it.
class ProviderDocumentStore {
 public:
  virtual ~ProviderDocumentStore() = default;

  virtual void save_documents(const ProviderDocuments& documents) = 0;
  // Returns nothing if they are missing, damaged or too old.
  virtual std::optional<ProviderDocuments> load_documents() = 0;
};

// A thread fetches the keys every minute, and after request_keys(). If it fails, the earlier keys stay in
// use. If the first fetch fails, those are the stored ones. Thread-safe.
class IdentityProvider {
 public:
  IdentityProvider(OidcOptions options, std::unique_ptr<ProviderDocumentStore> store);
  ~IdentityProvider() { stop(); }

  const OidcOptions& get_options() const { return options_; }
  // Fails with kUnavailable until it has keys.
  [[nodiscard]] Result<ProviderEndpoints> get_endpoints() const;

  // The grant's name is the user's principal. Fails with kNotFound if other keys may verify the token.
  [[nodiscard]] Result<std::shared_ptr<const KeyGrant>> authenticate_token(std::string_view token);
  // Returns the error of the last fetch, or an error while a fetch is due for which a caller could not wait.
  [[nodiscard]] Status check_last_fetch() const;
  // on_done runs on any thread, after a fetch that begins later. Fetches are at least a second apart.
  // If too many callbacks wait, it runs at once.
  void request_keys(Callback<void()> on_done);

  // Runs the waiting callbacks.
  void stop();

 private:
  struct VerifiedToken {
    std::shared_ptr<const KeyGrant> grant;
    std::chrono::system_clock::time_point expiry_time;
  };

  void follow_keys();
  Status fetch_keys();
  Status install_documents(const ProviderDocuments& documents);
  void install_stored_documents();

  const OidcOptions options_;
  const std::unique_ptr<ProviderDocumentStore> store_;
  std::string key_set_;  // Used by thread_.

  mutable Mutex mutex_;
  std::condition_variable state_changed_;
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  Status last_fetch_ GUARDED_BY(mutex_);
  std::optional<ProviderEndpoints> endpoints_ GUARDED_BY(mutex_);
  std::shared_ptr<const SigningKeys> keys_ GUARDED_BY(mutex_) = std::make_shared<const SigningKeys>();
  // Under keys_, by the token's SHA-256.
  absl::flat_hash_map<std::string, VerifiedToken> verified_tokens_ GUARDED_BY(mutex_);
  std::vector<Callback<void()>> waiters_ GUARDED_BY(mutex_);
  // The calls of request_keys() that could not wait, and that no completed fetch began after.
  size_t skipped_waiter_count_ GUARDED_BY(mutex_) = 0;
  std::thread thread_;
};

}  // namespace driftless
