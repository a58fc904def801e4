// The revoked certificates of a TLS directory, which a process follows without a restart.
#pragma once

#include <openssl/types.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <thread>

#include "common/concurrency/mutex.h"
#include "common/result.h"

namespace driftless {

// The file is an X.509 revocation list in DER. It is trusted like the authority's certificate beside it, so
// its signature and dates are not checked. An object never forgets a revocation. Thread-safe.
class RevocationList {
 public:
  // Becomes true when its certificate is revoked.
  using RevocationFlag = std::shared_ptr<const std::atomic<bool>>;

  // Reads path now, and then once a second. A missing file revokes nothing.
  [[nodiscard]] static Result<std::unique_ptr<RevocationList>> load(const std::filesystem::path& path);
  ~RevocationList() { stop_signal_.set_value(); }

  RevocationFlag watch_certificate(const X509& certificate);

 private:
  explicit RevocationList(std::filesystem::path path) : path_(std::move(path)) {}

  std::shared_ptr<std::atomic<bool>> get_flag(const X509_NAME& issuer, const ASN1_INTEGER& serial_number);
  Status read_revocations();
  void follow_file();

  const std::filesystem::path path_;
  std::string applied_content_;  // Used by one thread at a time.
  Mutex mutex_;
  std::map<std::string, std::shared_ptr<std::atomic<bool>>> flags_ GUARDED_BY(mutex_);
  std::promise<void> stop_signal_;
  std::jthread thread_;
};

}  // namespace driftless
