#include "common/value_digest.h"

#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <array>
#include <cstring>

#include "common/result.h"

namespace driftless {

ValueDigest compute_value_digest(std::string_view bytes) {
  // Each EVP call allocates, and changes a reference count that all threads share. That triples the time of a
  // short input.
  SHA256_CTX context;
  std::array<char, SHA256_DIGEST_LENGTH> digest;
  DRIFTLESS_CHECK(SHA256_Init(&context) == 1 && SHA256_Update(&context, bytes.data(), bytes.size()) == 1 &&
                  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context) == 1);
  return decode_value_digest({digest.data(), sizeof(ValueDigest)});
}

std::string encode_value_digest(ValueDigest digest) {
  return {reinterpret_cast<const char*>(&digest), digest == 0 ? 0 : sizeof(digest)};
}

ValueDigest decode_value_digest(std::string_view bytes) {
  ValueDigest digest = 0;
  if (bytes.size() == sizeof(digest)) {
    std::memcpy(static_cast<void*>(&digest), bytes.data(), sizeof(digest));
  }
  return digest;
}

}  // namespace driftless
