#include "search/scan_codec.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace driftless {
namespace {

constexpr size_t kInlineBytesPerText = 4096;

uint32_t convert_to_milliseconds(Duration duration) {
  return std::max<int64_t>(1, std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

// A message whose parts share a few allocations. Its strings can be moved in and out.
class ArenaResponse {
 public:
  proto::ScanResponse& get_message() { return *message_; }

 private:
  alignas(8) std::array<char, size_t{16} << 10> first_block_;
  google::protobuf::Arena arena_{first_block_.data(), first_block_.size()};
  proto::ScanResponse* message_ = google::protobuf::Arena::CreateMessage<proto::ScanResponse>(&arena_);
};

// Moves the IDs and contents out of message.
Status decode_hits(proto::QueryReply& message, std::vector<SearchHit>& hits) {
  const size_t content_bytes = message.contents().size();
  const auto contents = content_bytes == 0
                            ? nullptr
                            : std::make_shared<const std::string>(std::move(*message.mutable_contents()));
  size_t offset = 0;
  hits.reserve(message.hits_size());
  for (proto::ScanHit& encoded : *message.mutable_hits()) {
    const size_t metadata_offset = offset + encoded.text_bytes();
    hits.emplace_back(std::move(*encoded.mutable_id()), encoded.distance(), encoded.version(),
                      encoded.replica_index(), encoded.collapse_key(), encoded.copy_count(),
                      SharedText(contents, offset, encoded.text_bytes()),
                      SharedText(contents, metadata_offset, encoded.metadata_bytes()));
    offset = metadata_offset + encoded.metadata_bytes();
  }
  if (offset != content_bytes) {
    return make_error(ErrorCode::kCorruption,
                      "size mismatch of a scan reply's contents: expected={}, actual={}", offset,
                      content_bytes);
  }
  return {};
}

}  // namespace

size_t get_max_inline_text_bytes(uint32_t text_count) {
  return kInlineBytesPerText * text_count;
}

proto::ScanRequest encode_scan_plans(TimePoint now, std::span<const ScanPlan> plans) {
  proto::ScanRequest message;
  absl::flat_hash_map<std::string_view, uint32_t> filter_numbers;
  for (const ScanPlan& plan : plans) {
    const SearchRequest& request = *plan.job->request;
    message.set_space(to_underlying(plan.job->space));
    message.set_timeout_ms(std::max(message.timeout_ms(), convert_to_milliseconds(plan.job->deadline - now)));
    proto::ScanQuery& query = *message.add_queries();
    query.set_code(plan.job->vector);
    query.set_k(plan.k);
    query.set_text_count(plan.text_count);
    query.set_collapse(request.collapse);
    // The peer has to name the shards that it cannot serve before the plan's deadline.
    query.set_timeout_ms(convert_to_milliseconds((plan.deadline - now) * 7 / 8));
    if (plan.max_distance) {
      query.set_max_distance(*plan.max_distance);
    }
    if (!request.collapse_field.empty()) {
      query.set_collapse_field(request.collapse_field);
    } else if (request.cursor) {
      // A text's smallest ID may be on another node, so only the merge can order it relative to the cursor.
      query.set_after_distance(request.cursor->distance);
      query.set_after_id(request.collapse ? "" : request.cursor->id);
    }
    if (!request.filter.empty()) {
      const auto [entry, is_new] = filter_numbers.try_emplace(request.filter, message.filters_size() + 1);
      if (is_new) {
        message.add_filters(request.filter);
      }
      query.set_filter_number(entry->second);
    }
  }
  return message;
}

Result<std::vector<DecodedScanQuery>> decode_scan_request(const proto::ScanRequest& message) {
  std::vector<DecodedScanQuery> queries;
  for (const proto::ScanQuery& query : message.queries()) {
    if (query.k() == 0 || std::cmp_greater(query.filter_number(), message.filters_size())) {
      return make_error(ErrorCode::kInvalidArgument, "invalid scan query: k={}, filter_number={}", query.k(),
                        query.filter_number());
    }
    SearchRequest request{.k = query.k(),
                          .collapse = query.collapse(),
                          .collapse_field = query.collapse_field(),
                          .timeout = std::chrono::milliseconds(query.timeout_ms())};
    if (query.filter_number() != 0) {
      request.filter = message.filters(static_cast<int>(query.filter_number()) - 1);
    }
    if (query.has_after_distance()) {
      request.cursor = {SpaceId{message.space()}, query.after_distance(), query.after_id()};
    }
    queries.push_back({std::move(request), query.code(), query.text_count()});
  }
  return queries;
}

std::string encode_scan_response(SpaceId space, std::span<const QueryReply> replies, TimePoint arrival_time,
                                 TimePoint now) {
  ArenaResponse storage;
  proto::ScanResponse& response = storage.get_message();
  response.set_space(to_underlying(space));
  response.set_elapsed_us((now - arrival_time) / std::chrono::microseconds(1));
  response.set_arrival_time_us(arrival_time.time_since_epoch() / std::chrono::microseconds(1));
  for (const QueryReply& reply : replies) {
    proto::QueryReply& message = *response.add_replies();
    message.set_query_index(reply.query_index);
    message.set_shard_row_count(reply.shard_row_count);
    if (!reply.rejection.empty()) {
      message.set_rejection(reply.rejection);
    }
    for (const auto& [shard, reason] : reply.excluded) {
      proto::ExcludedShard& excluded = *message.add_excluded();
      excluded.set_shard(to_underlying(shard));
      excluded.set_reason(reason);
    }
    std::string& contents = *message.mutable_contents();
    if (!reply.hits.empty() && !reply.hits.front().text.empty()) {
      contents.reserve(count_hit_bytes(reply.hits));
    }
    for (const SearchHit& hit : reply.hits) {
      proto::ScanHit& encoded = *message.add_hits();
      encoded.set_id(hit.id);
      encoded.set_distance(hit.distance);
      encoded.set_version(hit.version);
      encoded.set_replica_index(hit.replica_index);
      encoded.set_collapse_key(hit.collapse_key);
      encoded.set_copy_count(hit.copy_count);
      encoded.set_text_bytes(hit.text.size());
      encoded.set_metadata_bytes(hit.metadata.size());
      contents.append(hit.text.view()).append(hit.metadata.view());
    }
  }
  return response.SerializeAsString();
}

Result<DecodedScanResponse> decode_scan_response(std::string_view payload, std::span<const ScanPlan> plans) {
  ArenaResponse storage;
  proto::ScanResponse& response = storage.get_message();
  if (!response.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kCorruption, "cannot parse a ScanResponse from {} bytes", payload.size());
  }
  std::vector<QueryReply> replies;
  replies.reserve(response.replies_size());
  for (proto::QueryReply& message : *response.mutable_replies()) {
    if (message.query_index() >= plans.size()) {
      return make_error(ErrorCode::kCorruption,
                        "a scan reply has query_index={}, but the request had {} queries",
                        message.query_index(), plans.size());
    }
    if (const SpaceId space = plans[message.query_index()].job->space; SpaceId{response.space()} != space) {
      return make_error(ErrorCode::kSpaceMismatch, "scan reply in another space: expected={}, actual={}",
                        format_space_id(space), format_space_id(SpaceId{response.space()}));
    }
    QueryReply& reply = replies.emplace_back(QueryReply{.query_index = message.query_index(),
                                                        .rejection = message.rejection(),
                                                        .shard_row_count = message.shard_row_count()});
    for (const proto::ExcludedShard& excluded : message.excluded()) {
      reply.excluded.push_back({ShardId{excluded.shard()}, excluded.reason()});
    }
    DRIFTLESS_RETURN_IF_ERROR(decode_hits(message, reply.hits));
  }
  return DecodedScanResponse{std::move(replies),
                             TimePoint(std::chrono::microseconds(response.arrival_time_us())),
                             std::chrono::microseconds(response.elapsed_us())};
}

}  // namespace driftless
