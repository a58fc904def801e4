// Answers a search with hits_per_group: one search finds the best hit of each group, and further ones the
// hits within those groups. See journal/batch-searches.md.
#pragma once

#include "common/concurrency/coroutine.h"
#include "schema/schema.h"
#include "search/search_types.h"

namespace driftless {

class SearchService;
struct GatewayContext;

// request has been bound under schema. Fails as SearchService::search does.
Task<Result<SearchAnswer>> search_groups(const GatewayContext& context, SearchService& search_service,
                                         SchemaPointer schema, SearchRequest request);

}  // namespace driftless
