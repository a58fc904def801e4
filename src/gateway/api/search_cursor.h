// The opaque text that continues a search after its last hit.
#pragma once

#include <string>
#include <string_view>

#include "search/search_types.h"

namespace driftless {

// The text needs no escaping in JSON or in a URL.
std::string format_cursor(const SearchRequest& request, SpaceId space, const SearchHit& last_hit,
                          std::span<const ShardExclusion> excluded = {});

// Fails if text is damaged, or was issued for another query or another value of collapse.
[[nodiscard]] Result<SearchCursor> parse_cursor(std::string_view text, const SearchRequest& request);

}  // namespace driftless
