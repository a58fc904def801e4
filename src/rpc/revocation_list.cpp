#include "rpc/revocation_list.h"

#include <openssl/x509.h>
#include <spdlog/spdlog.h>

#include "common/concurrency/thread_pool.h"
#include "common/files/file.h"
#include "common/metrics.h"

namespace driftless {
namespace {

constexpr auto kReloadInterval = std::chrono::seconds(1);

}  // namespace

Result<std::unique_ptr<RevocationList>> RevocationList::load(const std::filesystem::path& path) {
  std::unique_ptr<RevocationList> list(new RevocationList(path));
  DRIFTLESS_RETURN_IF_ERROR(list->read_revocations());
  list->thread_ = std::jthread(&RevocationList::follow_file, list.get());
  return list;
}

RevocationList::RevocationFlag RevocationList::watch_certificate(const X509& certificate) {
  return get_flag(*X509_get_issuer_name(&certificate), *X509_get0_serialNumber(&certificate));
}

std::shared_ptr<std::atomic<bool>> RevocationList::get_flag(const X509_NAME& issuer,
                                                            const ASN1_INTEGER& serial_number) {
  const unsigned char* issuer_bytes = nullptr;
  size_t issuer_size = 0;
  DRIFTLESS_CHECK(X509_NAME_get0_der(&issuer, &issuer_bytes, &issuer_size) == 1);
  std::string certificate_id(issuer_bytes, issuer_bytes + issuer_size);
  certificate_id.append(reinterpret_cast<const char*>(ASN1_STRING_get0_data(&serial_number)),
                        ASN1_STRING_length(&serial_number));
  const MutexLock lock(mutex_);
  return flags_.try_emplace(certificate_id, std::make_shared<std::atomic<bool>>()).first->second;
}

Status RevocationList::read_revocations() {
  static prometheus::Gauge& count_gauge =
      get_gauge("revoked_certificates", "Certificates in the revocation list of the TLS directory");
  const Result<std::string> content = read_file(path_);
  if (!content) {
    return content.error().code == ErrorCode::kNotFound ? Status() : tl::unexpected(content.error());
  }
  if (!content->empty() && *content == applied_content_) {
    return {};
  }
  const auto* bytes = reinterpret_cast<const unsigned char*>(content->data());
  const std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)> list(
      d2i_X509_CRL(nullptr, &bytes, std::ssize(*content)), X509_CRL_free);
  if (!list) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a certificate revocation list in DER format",
                      path_.string());
  }
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(list.get());
  const int entry_count = std::max(sk_X509_REVOKED_num(entries), 0);
  for (int index = 0; index < entry_count; ++index) {
    *get_flag(*X509_CRL_get_issuer(list.get()),
              *X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))) = true;
  }
  count_gauge.Set(entry_count);
  applied_content_ = *content;
  return {};
}

void RevocationList::follow_file() {
  set_thread_name("revocations");
  const std::future<void> stopped = stop_signal_.get_future();
  for (bool has_failed = false; stopped.wait_for(kReloadInterval) == std::future_status::timeout;) {
    const Status status = read_revocations();
    if (!std::exchange(has_failed, !status) && !status) {
      spdlog::error("only the earlier revocations apply: {}", status.error().message);
    }
  }
}

}  // namespace driftless
