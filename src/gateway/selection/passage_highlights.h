// Finds the highlights of the passages of a reply. The context must have a topology.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/gateway_context.h"

namespace driftless {

class Highlighter;

struct HighlightedPassage {
  std::string_view id;
  std::string_view stored_text;
};

// Returns a result of format_highlights() for each passage. If one ends within a phrase, it reads the
// following passages that access_filter accepts.
Task<Result<std::vector<std::string>>> highlight_passages(const GatewayContext& context,
                                                          Highlighter& highlighter,
                                                          std::span<const HighlightedPassage> passages,
                                                          const std::string& access_filter);

}  // namespace driftless
