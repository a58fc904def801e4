// Bounds the memory that the allocator keeps after it has been freed.
#pragma once

#include <cstddef>
#include <deque>

#include "common/types.h"

namespace driftless {

// jemalloc keeps freed pages for 10 s, which under bulk writes are hundreds of megabytes. This returns them
// to the kernel if they raise the process's peak by more than a share. The pages of a buffer that is freed
// and filled in turn, such as a memtable, do not.
class DirtyPageLimiter {
 public:
  // process_bytes includes the dirty pages. It does nothing in a program without jemalloc.
  void limit_dirty_pages(size_t process_bytes);

  // Records the sample, and returns whether the dirty pages exceed their limit.
  bool record_sample(size_t process_bytes, size_t dirty_bytes, TimePoint now);

 private:
  struct Sample {
    TimePoint time;
    size_t used_bytes;  // Without the dirty pages.
  };

  std::deque<Sample> samples_;
};

}  // namespace driftless
