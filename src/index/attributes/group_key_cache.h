// Remembers which groups the rows of one attribute table have, for the fields with few values.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/value_digest.h"

namespace driftless {

// Thread-safe.
class GroupKeyCache {
 public:
  using KeyList = std::shared_ptr<const std::vector<ValueDigest>>;

  // row_keys are those of all rows. It stores nothing if they have many distinct values.
  void store_keys(std::string_view field, std::span<const ValueDigest> row_keys);
  // Returns the distinct keys, or null if they are not stored.
  KeyList find_keys(std::string_view field) const;

 private:
  mutable Mutex mutex_;
  std::vector<std::pair<std::string, KeyList>> entries_ GUARDED_BY(mutex_);  // The oldest first.
};

}  // namespace driftless
