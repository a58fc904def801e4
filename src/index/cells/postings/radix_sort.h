// A stable radix sort by a 32-bit rank.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <numeric>

namespace driftless {

// spare_elements is a buffer that the caller may keep for the next call.
template <typename Vector, typename GetRank>
void sort_by_rank(Vector& elements, Vector& spare_elements, const GetRank& get_rank) {
  constexpr size_t kDigitBits = 11;
  constexpr size_t kDigitCount = size_t{1} << kDigitBits;
  std::array<std::array<uint32_t, kDigitCount>, 3> offsets{};
  for (const auto& element : elements) {
    const uint32_t rank = get_rank(element);
    for (size_t pass = 0; pass < offsets.size(); ++pass) {
      ++offsets[pass][(rank >> kDigitBits * pass) % kDigitCount];
    }
  }
  spare_elements.resize(elements.size());
  for (size_t pass = 0; pass < offsets.size(); ++pass) {
    std::exclusive_scan(offsets[pass].begin(), offsets[pass].end(), offsets[pass].begin(), uint32_t{0});
    for (const auto element : elements) {
      spare_elements[offsets[pass][(get_rank(element) >> kDigitBits * pass) % kDigitCount]++] = element;
    }
    elements.swap(spare_elements);
  }
}

}  // namespace driftless
