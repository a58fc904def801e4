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

void VectorCache::insert_evictable(std::span<const EncodedVector> vectors) {
  const MutexLock lock(mutex_);
  for (const EncodedVector& vector : vectors) {
    const uint64_t digest = compute_vector_digest(vector);
    evictable_entries_[digest % evictable_entries_.size()] = {digest, vector};
  }
}

VectorCache::EvictableEntry* VectorCache::find_evictable(uint64_t digest) {
  EvictableEntry& entry = evictable_entries_[digest % evictable_entries_.size()];
  return entry.digest == digest && entry.vector ? &entry : nullptr;
}

std::optional<std::vector<EncodedVector>> VectorCache::copy_vectors(std::span<const uint64_t> digests) {
  std::vector<EncodedVector> vectors;
  const MutexLock lock(mutex_);
  for (const uint64_t digest : digests) {
    const auto entry = entries_.find(digest);
    if (entry == entries_.end()) {
      return std::nullopt;
    }
    vectors.push_back(entry->second.vector);
  }
  return vectors;
}

std::vector<std::optional<EncodedVector>> VectorCache::take(std::span<const uint64_t> digests) {
  std::vector<std::optional<EncodedVector>> vectors(digests.size());
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < digests.size(); ++index) {
    if (const auto entry = entries_.find(digests[index]); entry != entries_.end()) {
      vectors[index] = --entry->second.count == 0 ? std::move(entries_.extract(entry).mapped().vector)
                                                  : entry->second.vector;
    } else if (EvictableEntry* evictable = find_evictable(digests[index])) {
      vectors[index].swap(evictable->vector);
    }
  }
  return vectors;
}

}  // namespace driftless
