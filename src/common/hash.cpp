#include "common/hash.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace driftless {

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

std::string encode_hex(std::string_view bytes) {
  const auto* begin = reinterpret_cast<const unsigned char*>(bytes.data());
  return fmt::format("{:02x}", fmt::join(begin, begin + bytes.size(), ""));
}

ShardId compute_shard(std::string_view passage_id, uint32_t shard_count) {
  uint64_t state = hash_bytes(passage_id);
  int64_t shard = 0;
  for (int64_t next_shard = 0; next_shard < shard_count;) {
    shard = next_shard;
    state = state * 2862933555777941757ULL + 1;
    const double stride = static_cast<double>(int64_t{1} << 31) / static_cast<double>((state >> 33) + 1);
    next_shard = static_cast<int64_t>(static_cast<double>(shard + 1) * stride);
  }
  return ShardId{static_cast<uint32_t>(shard)};
}

std::string generate_random_bytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  DRIFTLESS_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) ==
                  1);
  return bytes;
}

}  // namespace driftless
