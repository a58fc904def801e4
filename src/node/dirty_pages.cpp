#include "node/dirty_pages.h"

#include <unistd.h>

#include <algorithm>
#include <cstdint>

// Null in the tests and the sanitizer builds.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace driftless {

void DirtyPageLimiter::limit_dirty_pages(size_t process_bytes) {
  if (mallctl == nullptr) {
    return;
  }
  uint64_t epoch = 1;  // Writing it refreshes the statistics.
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  size_t page_count = 0;
  size_t size_bytes = sizeof(page_count);
  // 4096 is MALLCTL_ARENAS_ALL.
  mallctl("stats.arenas.4096.pdirty", &page_count, &size_bytes, nullptr, 0);
  if (record_sample(process_bytes, page_count * getpagesize(), Clock::now())) {
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
  }
}

bool DirtyPageLimiter::record_sample(size_t process_bytes, size_t dirty_bytes, TimePoint now) {
  constexpr size_t kMinLimitBytes = size_t{96} << 20;
  constexpr size_t kLimitDivisor = 16;
  constexpr Duration kPeakWindow = std::chrono::seconds(10);
  samples_.push_back({now, process_bytes - std::min(process_bytes, dirty_bytes)});
  while (samples_.front().time < now - kPeakWindow) {
    samples_.pop_front();
  }
  const size_t peak_bytes = std::ranges::max(samples_, {}, &Sample::used_bytes).used_bytes;
  return process_bytes > peak_bytes + std::max(kMinLimitBytes, process_bytes / kLimitDivisor);
}

}  // namespace driftless
