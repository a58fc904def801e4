// Finds the highlights of the passages of a reply. The context must have a topology.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/gateway_context.h"

namespace driftless {

class Highlighter;
struct Caller;

struct HighlightedPassage {
  std::string_view id;
  std::string_view stored_text;
};

// Shared by the attempts of one request, each of which selects its passages anew.
struct HighlightAttempts {
  size_t count = 0;
  // The IDs and versions that earlier attempts read after a passage without highlights. 0 means absent.
  absl::flat_hash_set<std::pair<std::string, Version>> known_successors;
};

// Returns a result of format_highlights() for each passage. If one ends within a phrase, it reads the
// following passages that caller may see, until deadline. Fails with kConflict if they may have changed since
// the selection, which the request must then repeat.
Task<Result<std::vector<std::string>>> highlight_passages(const GatewayContext& context,
                                                          Highlighter& highlighter,
                                                          std::span<const HighlightedPassage> passages,
                                                          const Caller& caller, TimePoint deadline,
                                                          HighlightAttempts& attempts);

}  // namespace driftless
