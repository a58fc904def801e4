// A node's SharedLayouts, by space.
#pragma once

#include <map>
#include <memory>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

class SharedLayouts;
struct ShardIndexOptions;

// Thread-safe.
class LayoutRegistry {
 public:
  // The result lasts until its last index and snapshot are destroyed. It keeps the options of its first
  // index.
  std::shared_ptr<SharedLayouts> acquire_layouts(SpaceId space, const ShardIndexOptions& options);

 private:
  Mutex mutex_;
  std::map<SpaceId, std::weak_ptr<SharedLayouts>> layouts_ GUARDED_BY(mutex_);
};

}  // namespace driftless
