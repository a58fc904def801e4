#include "common/value_digest.h"

#include <openssl/evp.h>

#include <array>
#include <cstring>

#include "common/result.h"

namespace driftless {

ValueDigest compute_value_digest(std::string_view bytes) {
  // SHA256() would look the algorithm up in each call, under a lock.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<char, EVP_MAX_MD_SIZE> digest;
  DRIFTLESS_CHECK(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()),
                             nullptr, algorithm, nullptr) == 1);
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
