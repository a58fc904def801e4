#include "index/attributes/group_key_cache.h"

#include <absl/container/flat_hash_set.h>

namespace driftless {
namespace {

constexpr size_t kMaxKeyCount = 128;
constexpr size_t kMaxFieldCount = 8;

}  // namespace

void GroupKeyCache::store_keys(std::string_view field, std::span<const ValueDigest> row_keys) {
  if (find_keys(field)) {
    return;
  }
  absl::flat_hash_set<ValueDigest> keys;
  for (const ValueDigest key : row_keys) {
    // Each row without the field is a group of its own.
    if (key == 0 || (keys.insert(key).second && keys.size() > kMaxKeyCount)) {
      return;
    }
  }
  const MutexLock lock(mutex_);
  if (entries_.size() == kMaxFieldCount) {
    entries_.erase(entries_.begin());
  }
  entries_.emplace_back(field, std::make_shared<const std::vector<ValueDigest>>(keys.begin(), keys.end()));
}

GroupKeyCache::KeyList GroupKeyCache::find_keys(std::string_view field) const {
  const MutexLock lock(mutex_);
  for (const auto& [stored_field, keys] : entries_) {
    if (stored_field == field) {
      return keys;
    }
  }
  return nullptr;
}

}  // namespace driftless
