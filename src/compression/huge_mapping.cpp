#include "compression/huge_mapping.h"

#include <sys/mman.h>

#include <new>

namespace driftless {

std::shared_ptr<void> map_huge_pages(size_t size_bytes) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  const size_t huge_bytes = size_bytes / kHugePageBytes * kHugePageBytes;
  const size_t mapping_bytes = huge_bytes + kHugePageBytes;  // Linux aligns a mapping of such a size.
  void* const memory =
      mmap(nullptr, mapping_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::bad_alloc();
  }
  madvise(memory, mapping_bytes, MADV_NOHUGEPAGE);
  madvise(memory, huge_bytes, MADV_HUGEPAGE);
  return {memory, [mapping_bytes](void* address) { munmap(address, mapping_bytes); }};
}

}  // namespace driftless
