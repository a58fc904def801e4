// Reads a line as each earlier release did. Request IDs are derived from the result, and shards have stored
// them, so the result must never change. That is why this parser is separate from parse_passage_line.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "common/passages/date_order.h"

namespace driftless {

enum ReleaseIndex : size_t { kRelease41f7d39, kRelease5c69bda, kRelease183e2a3, kReleaseCount };

struct ReleasedLine {
  std::string id;
  std::string text;  // Empty for a delete.
  // By ReleaseIndex. Unset if that release refused the line.
  std::array<std::optional<std::string>, kReleaseCount> metadata{"", "", ""};
  bool is_reply = false;  // If set, metadata lacks the fields beside id and text.
};

// Parses a line of a bulk request, or the body of a PUT if path_id is not empty. Returns nothing if the line
// has no valid ID or text.
std::optional<ReleasedLine> parse_released_line(std::string_view line, std::string_view path_id,
                                                const DateOrderRules& date_order);

}  // namespace driftless
