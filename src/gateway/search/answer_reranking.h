// The last step of a search with "rerank": true.
#pragma once

#include "drift/drift_service.h"
#include "search/search_types.h"

namespace driftless {

// Orders the verified hits by descending rerank_score, and keeps the first request.reranked_hit_count, which
// must be set. Ties keep their order. Takes about half as long as embedding the hits. Fails with kUnavailable
// if the model of answer.space is no longer loaded.
[[nodiscard]] Status rerank_answer(const DriftService& drift, const SearchRequest& request,
                                   SearchAnswer& answer);

}  // namespace driftless
