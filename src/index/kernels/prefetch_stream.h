// Reads memory in the background of arithmetic that does not need it yet.
#pragma once

#include <algorithm>
#include <cstddef>

namespace driftless {

// A core reads memory only while requests are outstanding, so they are spread evenly over a computation. A
// loop should work on a copy, which stays in registers.
class PrefetchStream {
 public:
  PrefetchStream() = default;
  // Aims to reach end after step_count calls of advance().
  PrefetchStream(const void* begin, const void* end, size_t step_count)
      : next_(static_cast<const char*>(begin)),
        end_(static_cast<const char*>(end)),
        stride_bytes_(std::min<size_t>(kLineBytes, (end_ - next_) / (step_count + 1) + 1)) {}

  // Prefetches one line into the second-level cache, without a branch.
  [[gnu::always_inline]] void advance() {
    __builtin_prefetch(next_, 0, 2);
    next_ += stride_bytes_;
  }

  // Call it every few dozen steps.
  [[gnu::always_inline]] void stop_at_end() { stride_bytes_ = next_ < end_ ? stride_bytes_ : 0; }

 private:
  static constexpr size_t kLineBytes = 64;

  const char* next_ = nullptr;
  const char* end_ = nullptr;
  size_t stride_bytes_ = 0;
};

}  // namespace driftless
