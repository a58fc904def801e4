#include "index/layout/layout_registry.h"

#include "index/layout/shared_layouts.h"

namespace driftless {

std::shared_ptr<SharedLayouts> LayoutRegistry::acquire_layouts(SpaceId space,
                                                               const ShardIndexOptions& options) {
  const MutexLock lock(mutex_);
  std::shared_ptr<SharedLayouts> layouts = layouts_[space].lock();
  if (!layouts) {
    layouts_[space] = layouts = std::make_shared<SharedLayouts>(options);
  }
  return layouts;
}

LayoutMemoryState LayoutRegistry::get_memory_state() {
  LayoutMemoryState state;
  const MutexLock lock(mutex_);
  for (const auto& [space, reference] : layouts_) {
    if (const std::shared_ptr<SharedLayouts> layouts = reference.lock()) {
      state.is_waiting_for_merge |= layouts->is_waiting_for_merge();
      state.missing_memory_bytes = std::max(state.missing_memory_bytes, layouts->get_missing_memory_bytes());
    }
  }
  return state;
}

}  // namespace driftless
