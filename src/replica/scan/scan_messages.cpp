#include "replica/scan/scan_messages.h"

namespace driftless {

IndexQuery convert_scan_query(TimePoint now, DecodedScanQuery scan) {
  SearchRequest& request = scan.request;
  IndexQuery query{.vector = std::move(scan.vector),
                   .k = scan.limits.k,
                   .max_document_count = scan.limits.max_document_count};
  if (!request.filter.empty()) {
    query.filter_text = std::make_shared<const std::string>(std::move(request.filter));
  }
  query.max_distance = scan.max_distance;
  if (scan.limits.threshold) {
    query.max_distance = std::min(query.max_distance, scan.limits.threshold->distance);
  }
  if (request.cursor) {
    query.after = ResultPosition{request.cursor->distance, request.cursor->id};
  }
  query.refusal_time = now + request.timeout;
  query.client_timeout = request.client_timeout;
  query.is_batch = request.is_batch;
  query.collapse = request.collapse;
  query.group_field = request.collapse_field;
  query.group_keys = std::move(request.group_keys);
  query.schema_version = request.schema_version;
  return query;
}

std::vector<SearchHit> convert_index_hits(const IndexQuery& query, IndexHits hits) {
  std::vector<SearchHit> result;
  result.reserve(hits.size());
  for (IndexHit& hit : hits) {
    result.push_back({.id = std::move(hit.id),
                      .distance = hit.distance,
                      .version = hit.version,
                      .collapse_key = query.collapse ? hit.text_digest : hit.group_key,
                      .copy_count = query.collapse ? hit.copy_count : 0});
  }
  return result;
}

}  // namespace driftless
