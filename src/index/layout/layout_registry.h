// A node's SharedLayouts, by space.
#pragma once

#include <map>
#include <memory>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

class SharedLayouts;
struct ShardIndexOptions;

// See LayoutPlanner.
struct LayoutMemoryState {
  bool is_waiting_for_merge = false;
  size_t missing_memory_bytes = 0;
};

// Thread-safe.
class LayoutRegistry {
 public:
  // The result lasts until its last index and snapshot are destroyed. It keeps the options of its first
  // index.
  std::shared_ptr<SharedLayouts> acquire_layouts(SpaceId space, const ShardIndexOptions& options);
  // Of all spaces.
  LayoutMemoryState get_memory_state();

 private:
  Mutex mutex_;
  std::map<SpaceId, std::weak_ptr<SharedLayouts>> layouts_ GUARDED_BY(mutex_);
};

}  // namespace driftless
