// Converts between the scan RPC's messages and the index's types.
#pragma once

#include <span>
#include <vector>

#include "index/query.h"
#include "proto/search.pb.h"

namespace driftless {

[[nodiscard]] Result<std::vector<IndexQuery>> decode_scan_queries(const proto::ScanRequest& request);

// hits has one entry per query.
void encode_scan_hits(std::span<const IndexQuery> queries, std::span<const IndexHits> hits,
                      proto::ScanResponse& response);

}  // namespace driftless
