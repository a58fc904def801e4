// Returns gigabytes of memory to the kernel slowly.
//
// A virtual machine may hand freed memory back to its host, which stalls all of its processors for about
// 0.3 ms per megabyte. See journal/repair-throttle.md.
#pragma once

#include <atomic>
#include <cstddef>
#include <span>

#include "common/concurrency/thread_pool.h"
#include "common/types.h"

namespace driftless {

// Thread-safe.
class GradualRelease {
 public:
  static GradualRelease& get_instance();

  explicit GradualRelease(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // The two methods below act at once, except for a few seconds after this call. That covers the destruction
  // of a shared object, on whichever thread drops the last reference.
  void expect_large_release();

  // mapping is private and anonymous. While it waits, the kernel may reclaim its pages.
  void unmap_memory(std::span<std::byte> mapping);
  // Closing a deleted file frees its page cache.
  void close_file(int descriptor);

 private:
  void pause_after_release(size_t size_bytes) const;

  const double bytes_per_second_;
  std::atomic<TimePoint> deferral_end_time_{};
  ThreadPool pool_{"release", 1};
};

}  // namespace driftless
