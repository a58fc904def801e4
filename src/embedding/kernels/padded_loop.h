// An unrolled loop without a remainder, whose dispatch would be one more mispredicted branch for each text.
#pragma once

#include <cstddef>

namespace driftless {

inline constexpr size_t kLoopPaddingCount = 4;

// Calls visit for each index below count, and for up to kLoopPaddingCount - 1 further ones.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_padded_indexes(size_t count, Visitor visit) {
  static_assert(kLoopPaddingCount == 4);
  for (size_t first = 0; first < count; first += kLoopPaddingCount) {
    visit(first);
    visit(first + 1);
    visit(first + 2);
    visit(first + 3);
  }
}

}  // namespace driftless
