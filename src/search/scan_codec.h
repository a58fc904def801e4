// Converts between the scan RPC's messages and the coordinator's types.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "search/search_messages.h"

namespace driftless {

// Returns the size at which the texts in the reply to one query end.
size_t get_max_inline_text_bytes(uint32_t text_count);

// Sets the fields that all requests with these plans share.
proto::ScanRequest encode_scan_plans(TimePoint now, std::span<const ScanPlan> plans);

struct DecodedScanQuery {
  SearchRequest request;  // Without the query's text.
  EncodedVector vector;
  uint32_t text_count = 0;
};

[[nodiscard]] Result<std::vector<DecodedScanQuery>> decode_scan_request(const proto::ScanRequest& message);

std::string encode_scan_response(SpaceId space, std::span<const QueryReply> replies, TimePoint arrival_time,
                                 TimePoint now);

struct DecodedScanResponse {
  std::vector<QueryReply> replies;
  TimePoint arrival_time;  // Of the request, by the peer's clock.
  Duration elapsed{};
};

// Fails if the response has hits of another space, or does not fit the plans of its request.
[[nodiscard]] Result<DecodedScanResponse> decode_scan_response(std::string_view payload,
                                                               std::span<const ScanPlan> plans);

}  // namespace driftless
