// Temporary arrays that are sometimes tiny, and sometimes take many megabytes that are written at random.
#pragma once

#include <memory>
#include <vector>

#include "index/store/mapped_array.h"

namespace driftless {

// The heap reuses its pages, while the kernel has to zero those of each mapping.
inline constexpr size_t kMinHugeScratchBytes = 4 * kHugePageBytes;

// Gives large arrays huge pages, which spare most page faults and TLB misses. New elements are not zeroed.
template <typename Element>
struct ScratchAllocator {
  using value_type = Element;

  Element* allocate(size_t count) {
    if (!is_large(count)) {
      return std::allocator<Element>().allocate(count);
    }
    return reinterpret_cast<Element*>(
        MappedArray<std::byte>(get_mapping_bytes(count), PageSize::kHuge).release_mapping().data());
  }
  void deallocate(Element* elements, size_t count) {
    if (is_large(count)) {
      GradualRelease::get_instance().unmap_memory(
          {reinterpret_cast<std::byte*>(elements), get_mapping_bytes(count)});
    } else {
      std::allocator<Element>().deallocate(elements, count);
    }
  }
  // A call with arguments falls back to the standard construction.
  void construct(Element* element) { ::new (element) Element; }
  bool operator==(const ScratchAllocator&) const = default;

 private:
  static bool is_large(size_t count) { return count * sizeof(Element) >= kMinHugeScratchBytes; }
  static size_t get_mapping_bytes(size_t count) {
    return (count * sizeof(Element) + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  }
};

template <typename Element>
using ScratchVector = std::vector<Element, ScratchAllocator<Element>>;

}  // namespace driftless
