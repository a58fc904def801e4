// Checks the distances that nodes have reported against the texts of the hits.
#pragma once

#include "gateway/gateway_context.h"
#include "search/search_messages.h"

namespace driftless {

// Embeds the texts on the calling thread. After a mismatch it fails with kDrifted, and changes job so that
// the next attempt identifies or avoids the replica, which is told to check its vectors.
[[nodiscard]] Status verify_winners(const GatewayContext& context, SearchJob& job, std::span<SearchHit> hits);

}  // namespace driftless
