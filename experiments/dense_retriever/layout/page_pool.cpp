#include "index/dense/layout/page_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>

#include "common/result.h"
#include "index/store/mapped_array.h"

namespace driftless {
namespace {

std::span<std::byte> find_whole_pages(std::span<std::byte> memory) {
  void* begin = memory.data();
  size_t size_bytes = memory.size();
  if (std::align(kHugePageBytes, kHugePageBytes, begin, size_bytes) == nullptr) {
    return memory.first(0);
  }
  return {static_cast<std::byte*>(begin), size_bytes - size_bytes % kHugePageBytes};
}

}  // namespace

PagePool::~PagePool() {
  for (std::byte* page : pages_) {
    munmap(page, kHugePageBytes);
  }
}

void PagePool::take_pages(std::span<std::byte> mapping) {
  const std::span<std::byte> pages = find_whole_pages(mapping);
  munmap(mapping.data(), pages.data() - mapping.data());
  munmap(std::to_address(pages.end()), std::to_address(mapping.end()) - std::to_address(pages.end()));
  std::ranges::fill(pages, std::byte{});
  const MutexLock lock(mutex_);
  for (size_t offset = 0; offset < pages.size(); offset += kHugePageBytes) {
    pages_.push_back(&pages[offset]);
  }
}

// One page at a time, because mremap fails for a range that earlier calls have assembled.
void PagePool::give_pages(std::span<std::byte> memory) {
  const std::span<std::byte> pages = find_whole_pages(memory);
  const MutexLock lock(mutex_);
  for (size_t offset = 0; offset < pages.size() && !pages_.empty(); offset += kHugePageBytes) {
    DRIFTLESS_CHECK(mremap(pages_.front(), kHugePageBytes, kHugePageBytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                           &pages[offset]) != MAP_FAILED);
    pages_.pop_front();
  }
}

}  // namespace driftless
