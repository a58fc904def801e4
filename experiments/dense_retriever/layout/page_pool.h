// Moves huge pages from discarded arrays to new ones.
//
// A virtual machine may hand freed memory back to its host, which then stalls all of its processors: freeing
// the layouts of 5 million rows raised the p99 of searches to 250 ms for two seconds.
#pragma once

#include <cstddef>
#include <deque>
#include <span>

#include "common/concurrency/mutex.h"

namespace driftless {

// Thread-safe. Both methods take the memory of a MappedArray that no other thread uses.
class PagePool {
 public:
  PagePool() = default;
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;
  ~PagePool();

  // Takes ownership of a released mapping, and zeroes it.
  void take_pages(std::span<std::byte> mapping);
  // Backs as much of the unwritten range as the pool has pages for.
  void give_pages(std::span<std::byte> memory);

 private:
  Mutex mutex_;
  std::deque<std::byte*> pages_ GUARDED_BY(mutex_);
};

}  // namespace driftless
