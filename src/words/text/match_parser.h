// The terms and connectors of the field `match`. docs/phrases.md has the syntax.
#pragma once

#include <string_view>

#include "common/result.h"
#include "proto/words.pb.h"

namespace driftless {

inline constexpr size_t kMaxMatchBytes = 8192;
inline constexpr size_t kMaxMatchTermCount = 128;
inline constexpr size_t kMaxMatchDepth = 16;
inline constexpr uint32_t kMaxProximityDistance = 255;

// text is valid UTF-8. An error names the position, in characters from 1.
[[nodiscard]] Result<proto::TextExpression> parse_match(std::string_view text);

}  // namespace driftless
