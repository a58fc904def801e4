// Hash functions whose values are stored or sent, and therefore never change.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/types.h"

namespace driftless {

// XXH3-64.
uint64_t hash_bytes(std::string_view bytes, uint64_t seed = 0);

// Returns the 32 bytes of the SHA-256 digest.
std::string compute_sha256(std::string_view bytes);

std::string encode_hex(std::string_view bytes);

// The digest that a witness reports for a vector, and that the log records.
inline uint64_t compute_vector_digest(std::string_view vector) {
  return hash_bytes(vector);
}

// The jump consistent hash (Lamping and Veach, 2014).
uint32_t compute_jump_hash(uint64_t hash, uint32_t bucket_count);

// The shard of passage_id in a new cluster. A running cluster's processes ask its ShardMap instead.
ShardId compute_shard(std::string_view passage_id, uint32_t shard_count);

// Returns byte_count bytes from the cryptographic random number generator.
std::string generate_random_bytes(size_t byte_count);

}  // namespace driftless
