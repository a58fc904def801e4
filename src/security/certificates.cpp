#include "security/certificates.h"

#include <fmt/chrono.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>

#include "common/files/file.h"
#include "common/hash.h"
#include "rpc/transport_security.h"
#include "security/openssl_handle.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIssuedDirectory = "issued";

// Lets a machine whose clock is behind accept a new certificate.
constexpr int kBackdatingSeconds = 3600;

struct Identity {
  Handle<EVP_PKEY> key{nullptr, EVP_PKEY_free};
  Handle<X509> certificate{nullptr, X509_free};
};

using Extensions = std::vector<std::pair<int, std::string>>;

// issuer is null for a self-signed certificate.
Identity create_identity(const std::string& subject, int validity_days, Extensions extensions,
                         const Identity* issuer) {
  Identity identity;
  identity.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  identity.certificate.reset(X509_new());
  issuer = issuer == nullptr ? &identity : issuer;
  X509* certificate = identity.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), hash_bytes(generate_random_bytes(16)));
  X509_time_adj_ex(X509_getm_notBefore(certificate), 0, -kBackdatingSeconds, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
  // With authentication enabled, etcd's JSON gateway refuses a client certificate that has a common name.
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), issuer == &identity ? "CN" : "O",
                             MBSTRING_ASC, reinterpret_cast<const unsigned char*>(subject.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509_set_pubkey(certificate, identity.key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.insert(extensions.end(),
                    {{NID_subject_key_identifier, "hash"}, {NID_authority_key_identifier, "keyid:always"}});
  for (const auto& [name, value] : extensions) {
    const Handle<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, name, value.c_str()),
                                           X509_EXTENSION_free);
    DRIFTLESS_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  DRIFTLESS_CHECK(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0);
  return identity;
}

template <typename Encoder>
Status write_encoded_file(const fs::path& path, Encoder encode) {
  const Handle<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  DRIFTLESS_CHECK(encode(buffer.get()) == 1);
  char* data = nullptr;
  const size_t size_bytes = BIO_get_mem_data(buffer.get(), &data);
  return write_file_atomically(path, {data, size_bytes});
}

template <typename Encoder>
Status write_public_file(const fs::path& path, Encoder encode) {
  DRIFTLESS_RETURN_IF_ERROR(write_encoded_file(path, encode));
  fs::permissions(path, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  return {};
}

Status write_certificate(const Identity& identity, const fs::path& path) {
  return write_public_file(
      path, [&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); });
}

Status write_identity(const Identity& identity, const fs::path& certificate_path, const fs::path& key_path) {
  DRIFTLESS_RETURN_IF_ERROR(write_encoded_file(key_path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return write_certificate(identity, certificate_path);
}

Result<Identity> load_authority(const fs::path& directory) {
  const fs::path certificate_path = directory / kAuthorityCertificateFile;
  const fs::path key_path = directory / kAuthorityKeyFile;
  Identity authority{.certificate = read_certificate(certificate_path)};
  authority.key.reset(PEM_read_bio_PrivateKey(open_pem_file(key_path).get(), nullptr, nullptr, nullptr));
  if (!authority.certificate || !authority.key ||
      X509_check_private_key(authority.certificate.get(), authority.key.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} and {} are not a readable certificate and its key",
                      certificate_path.string(), key_path.string());
  }
  return authority;
}

Result<Identity> load_or_create_authority(const fs::path& directory) {
  const fs::path certificate_path = directory / kAuthorityCertificateFile;
  const fs::path key_path = directory / kAuthorityKeyFile;
  if (fs::exists(certificate_path) || fs::exists(key_path)) {
    return load_authority(directory);
  }
  Identity authority =
      create_identity("Driftless authority " + encode_hex(generate_random_bytes(4)), kAuthorityValidityDays,
                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                       {NID_key_usage, "critical,keyCertSign,cRLSign"}},
                      nullptr);
  DRIFTLESS_RETURN_IF_ERROR(write_identity(authority, certificate_path, key_path));
  return authority;
}

// Returns an empty list if the authority in directory has never had one.
Result<Handle<X509_CRL>> load_revocation_list(const fs::path& directory) {
  const fs::path path = directory / kRevocationListFile;
  if (!fs::exists(path) && fs::exists(directory / kIssuedDirectory)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is missing, and a new list would make revoked certificates valid again: copy it from "
        "the TLS directory of a machine, or rename {} to start an empty list",
        path.string(), (directory / kIssuedDirectory).string());
  }
  Handle<X509_CRL> list(
      fs::exists(path) ? d2i_X509_CRL_bio(open_pem_file(path).get(), nullptr) : X509_CRL_new(),
      X509_CRL_free);
  if (!list) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a readable revocation list in DER format",
                      path.string());
  }
  return list;
}

Handle<ASN1_TIME> get_current_time() {
  return {X509_gmtime_adj(nullptr, 0), ASN1_TIME_free};
}

// The list is in DER, which every release of etcd reads. It stays valid as long as its authority.
Status write_revocation_list(X509_CRL& list, const Identity& authority, const fs::path& directory) {
  X509_CRL_set_issuer_name(&list, X509_get_subject_name(authority.certificate.get()));
  X509_CRL_set_version(&list, X509_CRL_VERSION_2);
  X509_CRL_set1_lastUpdate(&list, get_current_time().get());
  X509_CRL_set1_nextUpdate(&list, X509_get0_notAfter(authority.certificate.get()));
  DRIFTLESS_CHECK(X509_CRL_sign(&list, authority.key.get(), EVP_sha256()) > 0);
  return write_public_file(directory / kRevocationListFile,
                           [&](BIO* output) { return i2d_X509_CRL_bio(output, &list); });
}

Status copy_revocation_list(X509_CRL& list, const Identity& authority, const CertificateRequest& request) {
  if (!fs::exists(request.authority_directory / kRevocationListFile)) {
    DRIFTLESS_RETURN_IF_ERROR(write_revocation_list(list, authority, request.authority_directory));
  }
  return write_public_file(request.output_directory / kRevocationListFile,
                           [&](BIO* output) { return i2d_X509_CRL_bio(output, &list); });
}

// The copy lets an operator revoke the certificate of a machine that is gone.
Status record_issued_certificate(const Identity& identity, const CertificateRequest& request) {
  const fs::path directory = request.authority_directory / kIssuedDirectory;
  fs::create_directories(directory);
  uint64_t serial_number = 0;
  ASN1_INTEGER_get_uint64(&serial_number, X509_get0_serialNumber(identity.certificate.get()));
  return write_certificate(
      identity, directory / fmt::format("{}-{:%Y%m%dT%H%M%SZ}-{:016X}.crt",
                                        fs::canonical(request.output_directory).filename().string(),
                                        fmt::gmtime(std::time(nullptr)), serial_number));
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    const bool is_address =
        Handle<ASN1_OCTET_STRING>(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free) != nullptr;
    const auto is_name_character = [](unsigned char character) {
      return std::isalnum(character) != 0 ||
             std::string_view("-._*").find(character) != std::string_view::npos;
    };
    if (!is_address && (host.empty() || !std::ranges::all_of(host, is_name_character))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "host must be a DNS name or an IP address, without a port, got \"{}\"", host);
    }
    names += (is_address ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

}  // namespace

Status check_same_authority(const CertificateRequest& request) {
  const fs::path trusted_path = request.output_directory / kAuthorityCertificateFile;
  const Handle<X509> trusted = read_certificate(trusted_path);
  const Handle<X509> issuer = read_certificate(request.authority_directory / kAuthorityCertificateFile);
  if (trusted && (!issuer || X509_cmp(trusted.get(), issuer.get()) != 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not the certificate of an authority in {}: correct --authority, or remove that "
                      "file to change the authority",
                      trusted_path.string(), request.authority_directory.string());
  }
  return {};
}

Status issue_certificate(const CertificateRequest& request) {
  const auto alternative_names = format_alternative_names(request.hosts);
  DRIFTLESS_RETURN_IF_ERROR(alternative_names);
  DRIFTLESS_RETURN_IF_ERROR(check_same_authority(request));
  fs::create_directories(request.authority_directory);
  const auto authority = load_or_create_authority(request.authority_directory);
  DRIFTLESS_RETURN_IF_ERROR(authority);
  const auto revocations = load_revocation_list(request.authority_directory);
  DRIFTLESS_RETURN_IF_ERROR(revocations);
  const bool is_member = !request.is_metrics_only;
  const Identity identity =
      create_identity(is_member ? "Driftless member" : "Driftless metrics", request.validity_days,
                      {{NID_basic_constraints, "critical,CA:FALSE"},
                       {NID_key_usage, "critical,digitalSignature"},
                       {NID_ext_key_usage, is_member ? "serverAuth,clientAuth" : kMetricsKeyUsageOid},
                       {NID_subject_alt_name, *alternative_names}},
                      &*authority);
  const fs::path& directory = request.output_directory;
  fs::create_directories(directory);
  DRIFTLESS_RETURN_IF_ERROR(write_certificate(*authority, directory / kAuthorityCertificateFile));
  DRIFTLESS_RETURN_IF_ERROR(copy_revocation_list(**revocations, *authority, request));
  DRIFTLESS_RETURN_IF_ERROR(record_issued_certificate(identity, request));
  return write_identity(identity, directory / (is_member ? kMemberCertificateFile : kMetricsCertificateFile),
                        directory / (is_member ? kMemberKeyFile : kMetricsKeyFile));
}

Status revoke_certificates(const fs::path& authority_directory,
                           const std::vector<fs::path>& certificate_paths) {
  const auto authority = load_authority(authority_directory);
  DRIFTLESS_RETURN_IF_ERROR(authority);
  const auto list = load_revocation_list(authority_directory);
  DRIFTLESS_RETURN_IF_ERROR(list);
  for (const fs::path& path : certificate_paths) {
    const Handle<X509> certificate = read_certificate(path);
    if (!certificate || X509_verify(certificate.get(), authority->key.get()) != 1 ||
        X509_cmp(certificate.get(), authority->certificate.get()) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not a member or metrics certificate of the authority in {}", path.string(),
                        authority_directory.string());
    }
    ASN1_INTEGER* serial_number = X509_get_serialNumber(certificate.get());
    if (X509_CRL_get0_by_serial(list->get(), nullptr, serial_number) == 0) {
      X509_REVOKED* entry = X509_REVOKED_new();
      X509_REVOKED_set_serialNumber(entry, serial_number);
      X509_REVOKED_set_revocationDate(entry, get_current_time().get());
      DRIFTLESS_CHECK(X509_CRL_add0_revoked(list->get(), entry) == 1);
    }
  }
  return write_revocation_list(**list, *authority, authority_directory);
}

bool has_certificate_expired(const fs::path& path) {
  const Handle<X509> certificate = read_certificate(path);
  return certificate && X509_cmp_current_time(X509_get0_notAfter(certificate.get())) < 0;
}

}  // namespace driftless
