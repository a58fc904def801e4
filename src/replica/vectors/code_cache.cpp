#include "replica/vectors/code_cache.h"

#include "common/hash.h"

namespace driftless {

void CodeCache::insert(std::span<const Code> codes) {
  const MutexLock lock(mutex_);
  if (entries_.size() >= kMaxCodeCount) {
    entries_.clear();
  }
  for (const Code& code : codes) {
    ++entries_.try_emplace(compute_code_digest(code), Entry{code}).first->second.count;
  }
}

std::vector<std::optional<Code>> CodeCache::take(std::span<const uint64_t> digests) {
  std::vector<std::optional<Code>> codes(digests.size());
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < digests.size() && !entries_.empty(); ++index) {
    if (const auto entry = entries_.find(digests[index]); entry != entries_.end()) {
      codes[index] = entry->second.code;
      if (--entry->second.count == 0) {
        entries_.erase(entry);
      }
    }
  }
  return codes;
}

}  // namespace driftless
