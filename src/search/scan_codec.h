// Converts between the scan RPC's messages and the coordinator's types.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "search/search_messages.h"
#include "search/search_options.h"

namespace driftless {

// Returns the size at which the texts in the reply to one query end.
size_t get_max_inline_text_bytes(uint32_t text_count);

// A ScanRequest is the concatenation of these two parts. The calls of a batch share the first.
std::string encode_scan_plans(TimePoint now, std::span<const ScanPlan> plans);
std::string encode_scan_call(const SendScan& call, uint64_t scan_id, LatencyObjective objective);

struct DecodedScanQuery {
  SearchRequest request;  // With the query's text only if the vector is to be confirmed.
  EncodedVector vector;
  ScanLimits limits;
  uint32_t max_distance = UINT32_MAX;  // As in SearchJob.
};

[[nodiscard]] Result<std::vector<DecodedScanQuery>> decode_scan_request(const proto::ScanRequest& message);

std::string encode_scan_response(SpaceId space, const ScanReplies& replies);

// Fails if the response has hits of another space, or does not fit the plans of its request.
[[nodiscard]] Result<ScanReplies> decode_scan_response(std::string_view payload,
                                                       std::span<const ScanPlan> plans);

}  // namespace driftless
