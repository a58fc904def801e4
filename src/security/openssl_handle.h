// Ownership of OpenSSL objects. Private to this module.
#pragma once

#include <openssl/pem.h>

#include <filesystem>
#include <memory>

namespace driftless {

template <typename Object>
using Handle = std::unique_ptr<Object, void (*)(Object*)>;

inline Handle<BIO> open_pem_file(const std::filesystem::path& path) {
  return {BIO_new_file(path.c_str(), "r"), BIO_free_all};
}

// Returns the first certificate in the file, or null.
inline Handle<X509> read_certificate(const std::filesystem::path& path) {
  return {PEM_read_bio_X509(open_pem_file(path).get(), nullptr, nullptr, nullptr), X509_free};
}

}  // namespace driftless
