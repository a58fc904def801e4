// Memory for the tables whose random reads would wait mostly for the TLB. Private to this module.
#pragma once

#include <cstddef>
#include <memory>

namespace driftless {

// Returns size_bytes of zeros. Each whole 2 MiB is a huge page. The rest has small ones, which waste nothing.
std::shared_ptr<void> map_huge_pages(size_t size_bytes);

}  // namespace driftless
