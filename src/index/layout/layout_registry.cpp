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

}  // namespace driftless
