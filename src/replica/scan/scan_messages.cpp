#include "replica/scan/scan_messages.h"

namespace driftless {

Result<std::vector<IndexQuery>> decode_scan_queries(const proto::ScanRequest& request) {
  std::vector<std::shared_ptr<const std::string>> filters = {nullptr};
  for (const std::string& text : request.filters()) {
    filters.push_back(std::make_shared<const std::string>(text));
  }
  const TimePoint now = Clock::now();
  std::vector<IndexQuery> queries;
  queries.reserve(request.queries_size());
  for (const proto::ScanQuery& message : request.queries()) {
    if (message.filter_number() >= filters.size()) {
      return make_error(ErrorCode::kInvalidArgument, "filter_number is {}, but the request has {} filters",
                        message.filter_number(), request.filters_size());
    }
    IndexQuery& query = queries.emplace_back(IndexQuery{
        .vector = message.code(), .k = message.k(), .filter_text = filters[message.filter_number()]});
    if (message.has_max_distance()) {
      query.max_distance = message.max_distance();
    }
    if (message.has_after_distance()) {
      query.after = ResultPosition{message.after_distance(), message.after_id()};
    }
    if (message.timeout_ms() != 0) {
      query.refusal_time = now + std::chrono::milliseconds(message.timeout_ms());
    }
    query.collapse = message.collapse();
    query.group_field = message.collapse_field();
  }
  return queries;
}

std::vector<SearchHit> convert_index_hits(const IndexQuery& query, IndexHits hits) {
  std::vector<SearchHit> result;
  result.reserve(hits.size());
  for (IndexHit& hit : hits) {
    result.push_back({.id = std::move(hit.id),
                      .distance = hit.distance,
                      .version = hit.version,
                      .collapse_key = query.collapse ? hit.text_hash : hit.group_key,
                      .copy_count = query.collapse ? hit.copy_count : 0});
  }
  return result;
}

}  // namespace driftless
