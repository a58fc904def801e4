// Converts between the scan RPC's messages and the index's types.
#pragma once

#include <vector>

#include "index/query.h"
#include "search/search_types.h"

namespace driftless {

[[nodiscard]] Result<std::vector<IndexQuery>> decode_scan_queries(const proto::ScanRequest& request);

std::vector<SearchHit> convert_index_hits(const IndexQuery& query, IndexHits hits);

}  // namespace driftless
