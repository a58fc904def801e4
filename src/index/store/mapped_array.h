// Fixed-size arrays whose memory is committed page by page, on first use.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstddef>
#include <span>
#include <type_traits>
#include <utility>

#include "common/gradual_release.h"
#include "common/result.h"

namespace driftless {

enum class PageSize { kSmall, kHuge };
inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Elements start as zero bytes and never move. The memory returns to the system at destruction.
template <typename Element>
class MappedArray {
  static_assert(std::is_trivially_destructible_v<Element>);

 public:
  explicit MappedArray(size_t element_count, PageSize page_size = PageSize::kSmall)
      : size_bytes_(std::max<size_t>(1, element_count * sizeof(Element))),
        memory_(mmap(nullptr, size_bytes_, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    DRIFTLESS_CHECK(memory_ != MAP_FAILED);
    madvise(memory_, size_bytes_, page_size == PageSize::kHuge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  }
  MappedArray(const MappedArray&) = delete;
  MappedArray& operator=(const MappedArray&) = delete;
  ~MappedArray() { GradualRelease::get_instance().unmap_memory(view_bytes()); }

  Element* data() { return static_cast<Element*>(memory_); }
  const Element* data() const { return static_cast<const Element*>(memory_); }
  Element& operator[](size_t index) { return data()[index]; }
  const Element& operator[](size_t index) const { return data()[index]; }
  std::span<std::byte> view_bytes() { return {static_cast<std::byte*>(memory_), size_bytes_}; }
  // The caller unmaps the result, and the array is left empty.
  std::span<std::byte> release_mapping() {
    return {static_cast<std::byte*>(memory_), std::exchange(size_bytes_, 0)};
  }

 private:
  size_t size_bytes_;
  void* memory_;
};

}  // namespace driftless
