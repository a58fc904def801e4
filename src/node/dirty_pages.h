// Bounds the memory that the allocator keeps after it has been freed.
#pragma once

#include <cstddef>

namespace driftless {

// jemalloc keeps freed pages for 10 s, which under bulk writes are hundreds of megabytes. This returns them
// to the kernel if they exceed a share of process_bytes. It does nothing in a program without jemalloc.
void limit_dirty_pages(size_t process_bytes);

}  // namespace driftless
