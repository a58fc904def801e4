#include "rpc/transport_security.h"

#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include "rpc/tls_context.h"

namespace driftless {
namespace {

namespace ssl = boost::asio::ssl;

bool is_metrics_certificate(const X509* certificate) {
  static const ASN1_OBJECT* const metrics_usage = OBJ_txt2obj(kMetricsKeyUsageOid, /*no_name=*/1);
  const std::unique_ptr<EXTENDED_KEY_USAGE, decltype(&EXTENDED_KEY_USAGE_free)> usages(
      static_cast<EXTENDED_KEY_USAGE*>(X509_get_ext_d2i(certificate, NID_ext_key_usage, nullptr, nullptr)),
      EXTENDED_KEY_USAGE_free);
  return usages && sk_ASN1_OBJECT_num(usages.get()) == 1 &&
         OBJ_cmp(sk_ASN1_OBJECT_value(usages.get(), 0), metrics_usage) == 0;
}

// OpenSSL calls it for each error, and continues with the signature and the validity period after a success.
int accept_metrics_purpose(int is_verified, X509_STORE_CTX* store) {
  if (is_verified == 0 && X509_STORE_CTX_get_error(store) == X509_V_ERR_INVALID_PURPOSE &&
      X509_STORE_CTX_get_error_depth(store) == 0 && is_metrics_certificate(X509_STORE_CTX_get0_cert(store))) {
    X509_STORE_CTX_set_error(store, X509_V_OK);
    return 1;
  }
  return is_verified;
}

}  // namespace

PeerCertificate classify_peer_certificate(const SSL& connection) {
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  if (certificate == nullptr || SSL_get_verify_result(&connection) != X509_V_OK) {
    return PeerCertificate::kNone;
  }
  return is_metrics_certificate(certificate) ? PeerCertificate::kMetrics : PeerCertificate::kMember;
}

RevocationList::RevocationFlag TlsContext::watch_peer_certificate(const SSL& connection) const {
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  return revocations && certificate != nullptr ? revocations->watch_certificate(*certificate) : nullptr;
}

void TlsContext::report_handshake_failure(std::string_view peer, std::string_view reason) const {
  if (failure_counter == nullptr) {
    return;
  }
  failure_counter->Increment();
  if (const TimePoint now = Clock::now(); now >= next_log_time_.load()) {
    next_log_time_ = now + std::chrono::seconds(10);
    spdlog::warn("TLS handshake with {} failed: {}", peer, reason);
  }
}

TlsOptions make_member_tls_options(const std::filesystem::path& tls_directory) {
  return {.authority_file = tls_directory / kAuthorityCertificateFile,
          .revocation_file = tls_directory / kRevocationListFile,
          .certificate_file = tls_directory / kMemberCertificateFile,
          .key_file = tls_directory / kMemberKeyFile};
}

Result<TlsContextPointer> load_tls_context(const TlsOptions& options) {
  auto tls = std::make_shared<TlsContext>();
  if (!options.peer_label.empty()) {
    tls->failure_counter =
        &get_counter("tls_handshake_failures_total", "Failed TLS handshakes", {{"peer", options.peer_label}});
  }
  ssl::context& context = tls->context;
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  // A resumed session would skip the verification of the certificates, and so outlast them.
  SSL_CTX_set_session_cache_mode(context.native_handle(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context.native_handle(), SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  SSL_CTX_set_verify(
      context.native_handle(),
      SSL_VERIFY_PEER | (options.requires_peer_certificate ? SSL_VERIFY_FAIL_IF_NO_PEER_CERT : 0),
      options.accepts_metrics_certificate ? accept_metrics_purpose : nullptr);
  std::filesystem::path current_file = options.authority_file;
  try {
    if (current_file.empty()) {
      context.set_default_verify_paths();
    } else {
      context.load_verify_file(current_file);
      // Without this list, a browser would ask its user to choose among unrelated client certificates.
      SSL_CTX_set_client_CA_list(context.native_handle(), SSL_load_client_CA_file(current_file.c_str()));
    }
    if (!options.certificate_file.empty()) {
      context.use_certificate_chain_file(current_file = options.certificate_file);
      context.use_private_key_file(current_file = options.key_file, ssl::context::pem);
    }
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", current_file.string(),
                      std::filesystem::exists(current_file) ? error.code().message() : "no such file");
  }
  if (!options.revocation_file.empty()) {
    auto revocations = RevocationList::load(options.revocation_file);
    DRIFTLESS_RETURN_IF_ERROR(revocations);
    tls->revocations = std::move(*revocations);
  }
  return tls;
}

}  // namespace driftless
