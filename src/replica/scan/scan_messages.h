// Converts between the scan RPC's messages and the index's types.
#pragma once

#include <vector>

#include "index/query.h"
#include "search/scan_codec.h"

namespace driftless {

IndexQuery convert_scan_query(TimePoint now, DecodedScanQuery scan);

std::vector<SearchHit> convert_index_hits(const IndexQuery& query, IndexHits hits);

}  // namespace driftless
