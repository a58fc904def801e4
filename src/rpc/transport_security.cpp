#include "rpc/transport_security.h"

#include "rpc/tls_context.h"

namespace driftless {

namespace ssl = boost::asio::ssl;

TlsOptions make_member_tls_options(const std::filesystem::path& tls_directory) {
  return {.authority_file = tls_directory / kAuthorityCertificateFile,
          .certificate_file = tls_directory / kMemberCertificateFile,
          .key_file = tls_directory / kMemberKeyFile};
}

Result<TlsContextPointer> load_tls_context(const TlsOptions& options) {
  auto tls = std::make_shared<TlsContext>();
  ssl::context& context = tls->context;
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  // A server that verifies clients fails resumed sessions unless they have a context ID.
  const unsigned char session_context_id = 1;
  SSL_CTX_set_session_id_context(context.native_handle(), &session_context_id, 1);
  context.set_verify_mode(ssl::verify_peer |
                          (options.requires_peer_certificate ? ssl::verify_fail_if_no_peer_cert : 0));
  std::filesystem::path current_file = options.authority_file;
  try {
    if (current_file.empty()) {
      // The hashed directory is read on demand, whereas parsing the bundle file delays every command.
      SSL_CTX_set_default_verify_dir(context.native_handle());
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
  return tls;
}

}  // namespace driftless
