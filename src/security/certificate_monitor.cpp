#include "security/certificate_monitor.h"

#include <fmt/chrono.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "rpc/certificate_expiry.h"
#include "rpc/transport_security.h"
#include "security/openssl_handle.h"

namespace driftless {
namespace {

constexpr std::chrono::seconds kWarningPeriod = std::chrono::days(30);

// Returns why a peer that trusts the authority would refuse the certificate, or an empty string.
std::string find_defect(const TlsOptions& files, const std::string& host) {
  const Handle<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_file.c_str()) != 1 ||
      SSL_CTX_load_verify_file(context.get(), files.authority_file.c_str()) != 1) {
    return "the files cannot be read";
  }
  X509* certificate = SSL_CTX_get0_certificate(context.get());
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&intermediates));
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    const Handle<X509_STORE_CTX> verification(X509_STORE_CTX_new(), X509_STORE_CTX_free);
    X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context.get()), certificate,
                        intermediates);
    X509_STORE_CTX_set_purpose(verification.get(), purpose);
    if (X509_verify_cert(verification.get()) != 1) {
      return fmt::format("its verification with {} fails: {}", files.authority_file.string(),
                         X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get())));
    }
  }
  if (!host.empty() && X509_check_ip_asc(certificate, host.c_str(), 0) != 1 &&
      X509_check_host(certificate, host.data(), host.size(), 0, nullptr) != 1) {
    return fmt::format("it does not list the advertised host {}", host);
  }
  return {};
}

}  // namespace

void CertificateMonitor::add_tls_directory(const std::filesystem::path& directory, const std::string& host) {
  const TlsOptions files = make_member_tls_options(directory);
  if (const std::string defect = find_defect(files, host); !defect.empty()) {
    spdlog::error("other processes will refuse the certificate {}: {}", files.certificate_file.string(),
                  defect);
  }
  add_certificate("member", files.certificate_file);
  add_certificate("authority", files.authority_file);
}

void CertificateMonitor::add_certificate(const std::string& label, const std::filesystem::path& path) {
  const Handle<X509> certificate = read_certificate(path);
  const std::optional<std::time_t> expiry_unix_seconds =
      certificate ? get_expiry_time(*certificate) : std::nullopt;
  if (!expiry_unix_seconds) {
    spdlog::error("cannot read the expiry time of the certificate {}", path.string());
    return;
  }
  expiry_times_[path.string()] = *expiry_unix_seconds;
  get_gauge("certificate_expiry_timestamp_seconds", "Unix time at which a certificate in use expires",
            {{"certificate", label}})
      .Set(static_cast<double>(*expiry_unix_seconds));
}

void CertificateMonitor::log_expiry() const {
  const std::time_t now = std::time(nullptr);
  for (const auto& [path, expiry_time] : expiry_times_) {
    if (expiry_time < now + kWarningPeriod.count()) {
      spdlog::warn("the certificate {} {} at {:%FT%TZ}: renew it, and restart this process", path,
                   expiry_time < now ? "expired" : "expires", fmt::gmtime(expiry_time));
    }
  }
}

}  // namespace driftless
