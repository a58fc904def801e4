// Keeps the vectors that a primary computed before logging their digests, so that it embeds each text once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

// Thread-safe. A vector is found by its own digest, so a hit is right in every space and shard.
class VectorCache {
 public:
  // Vectors of batches that were never applied accumulate, until the cache is emptied at this size.
  static constexpr size_t kMaxVectorCount = 200000;

  void insert(std::vector<EncodedVector> vectors);
  // Removes and returns one vector per digest, where there is one.
  std::vector<std::optional<EncodedVector>> take(std::span<const uint64_t> digests);

 private:
  struct Entry {
    EncodedVector vector;
    uint32_t count = 0;
  };

  Mutex mutex_;
  absl::flat_hash_map<uint64_t, Entry> entries_ GUARDED_BY(mutex_);
};

}  // namespace driftless
