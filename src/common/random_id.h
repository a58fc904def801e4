// Identifiers that no other process or restart repeats.
#pragma once

#include "common/hash.h"

namespace driftless {

// Never zero.
inline uint64_t generate_random_id() {
  return hash_bytes(generate_random_bytes(sizeof(uint64_t))) | 1U;
}

}  // namespace driftless
