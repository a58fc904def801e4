// Identifiers and value types that several modules share.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "common/result.h"

namespace driftless {

enum class ShardId : uint32_t {};

// Identifies an embedding space. Zero means no space.
enum class SpaceId : uint64_t {};

// Orders the writes of one shard: every applied put or delete takes the next number.
using Version = uint64_t;

inline constexpr size_t kDimensionCount = 128;

// A quantized embedding. Components lie in [-127, 127].
using Code = std::array<int8_t, kDimensionCount>;

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// A move-only function object.
template <typename Signature>
using Callback = absl::AnyInvocable<Signature>;

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// Returns 16 lowercase hexadecimal digits.
std::string format_space_id(SpaceId space);
[[nodiscard]] Result<SpaceId> parse_space_id(std::string_view text);

inline std::string_view view_code_bytes(const Code& code) {
  return {reinterpret_cast<const char*>(code.data()), code.size()};
}
[[nodiscard]] Result<Code> parse_code(std::string_view bytes);

// Returns the squared Euclidean distance, which defines the order of results.
uint32_t compute_distance(const Code& left, const Code& right);

}  // namespace driftless
