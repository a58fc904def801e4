// Reads memory in the background of arithmetic that does not need it yet.
#pragma once

#include <cstddef>

namespace driftless {

// A core reads a cache line from memory in about 10 cycles, and only while requests are outstanding. So loops
// advance the stream about that often. A loop should work on a copy, which stays in registers.
class PrefetchStream {
 public:
  PrefetchStream() = default;
  PrefetchStream(const void* begin, const void* end)
      : next_(static_cast<const char*>(begin)), end_(static_cast<const char*>(end)) {}

  // Prefetches the next line into the second-level cache.
  [[gnu::always_inline]] void advance() {
    if (next_ < end_) {
      __builtin_prefetch(next_, 0, 2);
      next_ += kLineBytes;
    }
  }

 private:
  static constexpr size_t kLineBytes = 64;

  const char* next_ = nullptr;
  const char* end_ = nullptr;
};

}  // namespace driftless
