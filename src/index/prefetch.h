// Hints that start to load memory into the cache.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftless {

// GCC takes a function that has only __builtin_prefetch() for one without effect, and deletes its calls. The
// empty statement prevents that.
[[gnu::always_inline]] inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// A load into the second-level cache, of which more can be outstanding than of those into the first.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, 0, 2);
  asm volatile("");
}

// The range may exceed its array.
inline void prefetch_bytes(const void* address, size_t size_bytes) {
  constexpr size_t kCacheLineBytes = 64;
  const size_t misalignment = reinterpret_cast<uintptr_t>(address) % kCacheLineBytes;
  for (size_t offset = 0; offset < misalignment + size_bytes; offset += kCacheLineBytes) {
    prefetch_address(static_cast<const char*>(address) + offset);
  }
}

}  // namespace driftless
