// Identifiers and value types that several modules share.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/result.h"

namespace driftless {

enum class ShardId : uint32_t {};

// Identifies an embedding space. Zero means no space.
enum class SpaceId : uint64_t {};

// Orders the writes of one shard: every applied put or delete takes the next number.
using Version = uint64_t;

// What an embedder computes from a text. Only the modules embedding, scoring and index interpret the bytes.
using EncodedVector = std::string;

// A space may embed a text differently as a query than as a passage.
enum class TextRole { kPassage, kQuery };

inline constexpr size_t kDimensionCount = 128;

// A quantized embedding, and the whole vector in model formats 1 and 2. Components lie in [-127, 127].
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
std::vector<EncodedVector> encode_codes(std::span<const Code> codes);
[[nodiscard]] Result<Code> parse_code(std::string_view bytes);

// Returns the squared Euclidean distance, which orders the results in model formats 1 and 2.
uint32_t compute_distance(const Code& left, const Code& right);

}  // namespace driftless
