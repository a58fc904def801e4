// Reads and validates the fields of a stored bundle.
#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "common/result.h"

namespace driftless {

// Moves the first bytes of input into array. The caller has checked that they exist.
template <typename Array>
void consume_array(std::string_view& input, Array& array) {
  const std::span<std::byte> output = std::as_writable_bytes(std::span(array));
  std::copy_n(std::as_bytes(std::span(input)).data(), output.size(), output.data());
  input.remove_prefix(output.size());
}

inline Status check_range(std::string_view field, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value < minimum || value > maximum) {
    return make_error(ErrorCode::kCorruption, "model bundle field out of range: {}={}, limits={} to {}",
                      field, value, minimum, maximum);
  }
  return {};
}

}  // namespace driftless
