// Keeps the vectors that a node computed before it applies their entries, so that it embeds each text once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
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
  // For the vectors of entries that may be applied already. Each replaces an earlier one, so none accumulate.
  void insert_evictable(std::span<const EncodedVector> vectors);
  // Returns one vector per digest, or nothing if any is missing.
  std::optional<std::vector<EncodedVector>> copy_vectors(std::span<const uint64_t> digests);
  // Removes and returns one vector per digest, where there is one.
  std::vector<std::optional<EncodedVector>> take(std::span<const uint64_t> digests);

 private:
  struct Entry {
    EncodedVector vector;
    uint32_t count = 0;
  };

  struct EvictableEntry {
    uint64_t digest = 0;
    std::optional<EncodedVector> vector;
  };

  EvictableEntry* find_evictable(uint64_t digest) EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::array<EvictableEntry, 4096> evictable_entries_ GUARDED_BY(mutex_);  // Direct-mapped by digest.
  absl::flat_hash_map<uint64_t, Entry> entries_ GUARDED_BY(mutex_);
};

}  // namespace driftless
