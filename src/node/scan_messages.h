// Converts between the scan RPC's messages and the index's types.
#pragma once

#include <span>
#include <vector>

#include "index/query.h"
#include "proto/search.pb.h"

namespace driftless {

[[nodiscard]] Result<std::vector<IndexQuery>> decode_scan_queries(const proto::ScanRequest& request);

// Returns the first error that a reply cannot report for its query alone.
Status find_scan_failure(const QueryResults& results);

// Requires that find_scan_failure finds none.
void encode_scan_hits(std::span<const IndexQuery> queries, const QueryResults& results,
                      proto::ScanResponse& response);

}  // namespace driftless
