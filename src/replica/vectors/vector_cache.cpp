#include "replica/vectors/vector_cache.h"

#include "common/hash.h"

namespace driftless {

void VectorCache::insert(std::vector<EncodedVector> vectors) {
  const MutexLock lock(mutex_);
  if (entries_.size() >= kMaxVectorCount) {
    entries_.clear();
  }
  for (EncodedVector& vector : vectors) {
    Entry& entry = entries_[compute_vector_digest(vector)];
    entry = {std::move(vector), entry.count + 1};
  }
}

std::vector<std::optional<EncodedVector>> VectorCache::take(std::span<const uint64_t> digests) {
  std::vector<std::optional<EncodedVector>> vectors(digests.size());
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < digests.size() && !entries_.empty(); ++index) {
    if (const auto entry = entries_.find(digests[index]); entry != entries_.end()) {
      vectors[index] = --entry->second.count == 0 ? std::move(entries_.extract(entry).mapped().vector)
                                                  : entry->second.vector;
    }
  }
  return vectors;
}

}  // namespace driftless
