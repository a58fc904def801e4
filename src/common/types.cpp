#include "common/types.h"

#include <absl/strings/str_cat.h>

#include <charconv>
#include <cstring>

namespace driftless {

std::string format_space_id(SpaceId space) {
  return absl::StrCat(absl::Hex(to_underlying(space), absl::kZeroPad16));
}

Result<SpaceId> parse_space_id(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  if (text.size() != 16 || error != std::errc{} || end != text.end()) {
    return make_error(ErrorCode::kInvalidArgument, "space must be 16 hexadecimal digits, got \"{}\"", text);
  }
  return SpaceId{value};
}

std::vector<EncodedVector> encode_codes(std::span<const Code> codes) {
  std::vector<EncodedVector> vectors;
  vectors.reserve(codes.size());
  for (const Code& code : codes) {
    vectors.emplace_back(view_code_bytes(code));
  }
  return vectors;
}

Result<Code> parse_code(std::string_view bytes) {
  if (bytes.size() != kDimensionCount) {
    return make_error(ErrorCode::kInvalidArgument, "code size mismatch: expected={}, actual={}",
                      kDimensionCount, bytes.size());
  }
  Code code;
  std::memcpy(code.data(), bytes.data(), code.size());
  return code;
}

uint32_t compute_distance(const Code& left, const Code& right) {
  int32_t distance = 0;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    const auto difference = static_cast<int16_t>(left[dimension] - right[dimension]);
    distance += difference * difference;
  }
  return static_cast<uint32_t>(distance);
}

}  // namespace driftless
