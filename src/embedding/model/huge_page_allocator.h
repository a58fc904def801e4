// An allocator for arrays of megabytes that are read at random, where TLB misses would dominate.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>

namespace driftless {

template <typename Element>
struct HugePageAllocator {
  using value_type = Element;
  static constexpr std::align_val_t kHugePageBytes{size_t{2} << 20};

  Element* allocate(size_t count) {
    const auto page_bytes = static_cast<size_t>(kHugePageBytes);
    const size_t byte_count = (count * sizeof(Element) + page_bytes - 1) / page_bytes * page_bytes;
    void* memory = ::operator new(byte_count, kHugePageBytes);
    madvise(memory, byte_count, MADV_HUGEPAGE);
    return static_cast<Element*>(memory);
  }
  void deallocate(Element* memory, size_t /*count*/) { ::operator delete(memory, kHugePageBytes); }
  bool operator==(const HugePageAllocator&) const = default;
};

}  // namespace driftless
