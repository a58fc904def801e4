#include "common/hash.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/passages/document_id.h"
#include "common/result.h"

namespace driftless {

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::string compute_sha256(std::string_view bytes) {
  // SHA256() looks the algorithm up in each call, which takes longer than hashing an API key.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  DRIFTLESS_CHECK(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()),
                             nullptr, kAlgorithm, nullptr) == 1);
  return digest;
}

std::string encode_hex(std::string_view bytes) {
  const auto* begin = reinterpret_cast<const unsigned char*>(bytes.data());
  return fmt::format("{:02x}", fmt::join(begin, begin + bytes.size(), ""));
}

uint32_t compute_jump_hash(uint64_t hash, uint32_t bucket_count) {
  uint64_t state = hash;
  int64_t bucket = 0;
  for (int64_t next_bucket = 0; next_bucket < bucket_count;) {
    bucket = next_bucket;
    state = state * 2862933555777941757ULL + 1;
    const double stride = static_cast<double>(int64_t{1} << 31) / static_cast<double>((state >> 33) + 1);
    next_bucket = static_cast<int64_t>(static_cast<double>(bucket + 1) * stride);
  }
  return static_cast<uint32_t>(bucket);
}

ShardId compute_shard(std::string_view passage_id, uint32_t shard_count) {
  return ShardId{compute_jump_hash(hash_bytes(get_routing_key(passage_id)), shard_count)};
}

std::string generate_random_bytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  DRIFTLESS_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) ==
                  1);
  return bytes;
}

}  // namespace driftless
