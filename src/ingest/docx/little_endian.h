// Reads the integers of Windows' binary formats.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace driftless {

// Returns 0 if bytes ends before the integer does.
template <typename Integer>
Integer read_integer_at(std::string_view bytes, uint64_t offset) {
  Integer value = 0;
  if (offset + sizeof(value) <= bytes.size()) {
    std::memcpy(&value, bytes.data() + offset, sizeof(value));
  }
  return value;
}

}  // namespace driftless
