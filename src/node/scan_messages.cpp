#include "node/scan_messages.h"

namespace driftless {

Result<std::vector<IndexQuery>> decode_scan_queries(const proto::ScanRequest& request) {
  std::vector<std::shared_ptr<const Filter>> filters = {nullptr};
  for (const std::string& text : request.filters()) {
    Result<Filter> filter = parse_filter_text(text);
    DRIFTLESS_RETURN_IF_ERROR(filter);
    filters.push_back(std::make_shared<const Filter>(std::move(*filter)));
  }
  std::vector<IndexQuery> queries;
  queries.reserve(request.queries_size());
  for (const proto::ScanQuery& message : request.queries()) {
    const Result<Code> code = parse_code(message.code());
    DRIFTLESS_RETURN_IF_ERROR(code);
    if (message.filter_number() >= filters.size()) {
      return make_error(ErrorCode::kInvalidArgument, "filter_number is {}, but the request has {} filters",
                        message.filter_number(), request.filters_size());
    }
    IndexQuery& query = queries.emplace_back(
        IndexQuery{.code = *code, .k = message.k(), .filter = filters[message.filter_number()]});
    if (message.has_max_distance()) {
      query.max_distance = message.max_distance();
    }
    if (message.has_after_distance()) {
      query.after = ResultPosition{message.after_distance(), message.after_id()};
    }
    query.collapse = message.collapse();
  }
  return queries;
}

Status find_scan_failure(const QueryResults& results) {
  for (const Result<IndexHits>& result : results) {
    if (!result && result.error().code != ErrorCode::kTooLarge) {
      return tl::unexpected(result.error());
    }
  }
  return {};
}

void encode_scan_hits(std::span<const IndexQuery> queries, const QueryResults& results,
                      proto::ScanResponse& response) {
  for (const Result<IndexHits>& result : results) {
    if (!result) {
      response.add_tied_queries(response.hit_counts_size());
      response.add_hit_counts(0);
      continue;
    }
    const IndexHits& query_hits = *result;
    const bool is_collapsed = queries[response.hit_counts_size()].collapse;
    response.add_hit_counts(query_hits.size());
    for (const IndexHit& hit : query_hits) {
      response.add_distances(hit.distance);
      response.add_versions(hit.version);
      response.add_id_lengths(hit.id.size());
      response.mutable_ids()->append(hit.id);
      if (is_collapsed) {
        response.add_text_hashes(hit.text_hash);
        response.add_copy_counts(hit.copy_count);
      }
    }
  }
}

}  // namespace driftless
