// Views arrays of numbers as the little-endian bytes that are hashed and stored.
#pragma once

#include <bit>
#include <span>
#include <string_view>

namespace driftless {

static_assert(std::endian::native == std::endian::little);

template <typename Array>
std::string_view view_array_bytes(const Array& array) {
  const std::span values(array);
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

}  // namespace driftless
