#include "node/dirty_pages.h"

#include <unistd.h>

#include <algorithm>
#include <cstdint>

// Null in the tests and the sanitizer builds.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace driftless {

void limit_dirty_pages(size_t process_bytes) {
  constexpr size_t kMinLimitBytes = size_t{96} << 20;
  constexpr size_t kLimitDivisor = 16;
  if (mallctl == nullptr) {
    return;
  }
  uint64_t epoch = 1;  // Writing it refreshes the statistics.
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  size_t page_count = 0;
  size_t size_bytes = sizeof(page_count);
  // 4096 is MALLCTL_ARENAS_ALL.
  mallctl("stats.arenas.4096.pdirty", &page_count, &size_bytes, nullptr, 0);
  if (page_count * getpagesize() > std::max(kMinLimitBytes, process_bytes / kLimitDivisor)) {
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
  }
}

}  // namespace driftless
