// Starts to fetch memory that will be read soon.
#pragma once

#include <cstddef>

namespace driftless {

// Not __builtin_prefetch: GCC removes the calls of a function that has no other effect.
inline void prefetch_cache_line(const void* address) {
  asm volatile("prefetcht0 %0" : : "m"(*static_cast<const char*>(address)));
}

inline void prefetch_into_level_2(const void* address) {
  asm volatile("prefetcht1 %0" : : "m"(*static_cast<const char*>(address)));
}

inline void prefetch_cache_lines(const void* address, size_t byte_count) {
  constexpr size_t kCacheLineBytes = 64;
#pragma GCC unroll 4
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    prefetch_cache_line(static_cast<const char*>(address) + offset);
  }
}

}  // namespace driftless
