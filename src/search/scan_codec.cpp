#include "search/scan_codec.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/unknown_fields.h"
#include "proto/epoch_floor.pb.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr size_t kInlineBytesPerText = 4096;
// A node embeds such a text on its event loop. Longer ones are confirmed by a call of their own.
constexpr size_t kMaxWitnessedTextBytes = size_t{32} << 10;
// A century. Sums of a few such times still fit a Duration.
constexpr uint64_t kMaxTimeUs = std::chrono::years(100) / 1us;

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
    hits.emplace_back(std::move(*encoded.mutable_id()), encoded.distance(), encoded.version(), std::nullopt,
                      absl::MakeUint128(encoded.collapse_key_high(), encoded.collapse_key()),
                      encoded.copy_count(), SharedText(contents, offset, encoded.text_bytes()),
                      SharedText(contents, metadata_offset, encoded.metadata_bytes()));
    hits.back().is_member = encoded.is_member();
    offset = metadata_offset + encoded.metadata_bytes();
  }
  if (offset != content_bytes) {
    return make_error(ErrorCode::kCorruption,
                      "size mismatch of a scan reply's contents: expected={}, actual={}", offset,
                      content_bytes);
  }
  return {};
}

template <typename Message>
void encode_group_keys(std::span<const ValueDigest> keys, Message& message) {
  for (const ValueDigest key : keys) {
    message.add_group_keys(absl::Uint128Low64(key));
    message.add_group_keys(absl::Uint128High64(key));
  }
}

template <typename Message>
std::vector<ValueDigest> decode_group_keys(const Message& message) {
  std::vector<ValueDigest> keys;
  for (int index = 0; index + 1 < message.group_keys_size(); index += 2) {
    keys.push_back(absl::MakeUint128(message.group_keys(index + 1), message.group_keys(index)));
  }
  return keys;
}

void encode_position(uint32_t distance, const std::string& id, proto::HitPosition& message) {
  message.set_distance(distance);
  message.set_id(id);
}

template <typename Message>
std::optional<HitPosition> decode_threshold(const Message& message) {
  return message.has_threshold()
             ? std::optional(HitPosition{message.threshold().distance(), message.threshold().id()})
             : std::nullopt;
}

// Each search confirms only its own floors, so a call has the highest of its searches', or none if one is
// unknown.
void encode_floors(const SendScan& call, proto::ScanRequest& message) {
  absl::InlinedVector<const proto::ReadFloorsResponse*, 2> versions;
  for (const ScanPlan& plan : *call.plans) {
    if (!plan.job->epoch_floors) {
      return;
    }
    if (std::ranges::count(versions, plan.job->epoch_floors.get()) == 0) {
      versions.push_back(plan.job->epoch_floors.get());
    }
  }
  for (const ShardId shard : versions.empty() ? std::span<const ShardId>() : *call.shards) {
    const auto get_floor = [index = static_cast<int>(to_underlying(shard))](const auto* floors) -> uint64_t {
      return index < floors->epochs_size() ? floors->epochs(index) : 0;
    };
    const auto [lowest, highest] = std::ranges::minmax(versions, {}, get_floor);
    message.add_epoch_floors(get_floor(lowest) == 0 ? 0 : get_floor(highest));
  }
}

}  // namespace

size_t get_max_inline_text_bytes(uint32_t text_count) {
  return kInlineBytesPerText * text_count;
}

std::string encode_scan_plans(TimePoint now, std::span<const ScanPlan> plans) {
  proto::ScanRequest message;
  absl::flat_hash_map<std::string_view, uint32_t> filter_numbers;
  for (const auto& [job, limits, deadline] : plans) {
    const SearchRequest& request = *job->request;
    message.set_space(to_underlying(job->space));
    message.set_timeout_ms(std::max(message.timeout_ms(), convert_to_milliseconds(deadline - now)));
    proto::ScanQuery& query = *message.add_queries();
    query.set_vector(job->vector);
    query.set_k(limits.k);
    query.set_text_count(limits.text_count);
    query.mutable_sampled_distances()->Assign(limits.sampled_distances.begin(),
                                              limits.sampled_distances.end());
    query.set_max_document_count(limits.max_document_count);
    query.set_distance_limit(job->max_distance == UINT32_MAX ? 0 : job->max_distance + 1);
    encode_group_keys(request.group_keys, query);
    for (const MemberSearch& search : request.member_searches) {
      proto::MemberScan& scan = *query.add_member_scans();
      scan.set_filter(search.filter);
      scan.set_k(search.k);
      encode_group_keys(search.group_keys, scan);
    }
    query.set_collapse(request.collapse);
    query.set_is_batch(request.is_batch);
    query.set_schema_version_limit(request.schema_version ? *request.schema_version + 1 : 0);
    // The peer's refusal has to arrive before the plan's deadline.
    query.set_timeout_ms(convert_to_milliseconds((deadline - now) * 7 / 8));
    query.set_client_timeout_ms(request.client_timeout.value_or(request.timeout).count());
    if (limits.threshold) {
      encode_position(limits.threshold->distance, limits.threshold->id, *query.mutable_threshold());
    }
    if (!request.collapse_field.empty()) {
      query.set_collapse_field(request.collapse_field);
    } else if (request.cursor) {
      // A text's smallest ID may be on another node, so only the merge can order it relative to the cursor.
      encode_position(request.cursor->distance, request.collapse ? "" : request.cursor->id,
                      *query.mutable_after());
    }
    if (!request.filter.empty()) {
      const auto [entry, is_new] = filter_numbers.try_emplace(request.filter, message.filters_size() + 1);
      if (is_new) {
        message.add_filters(request.filter);
      }
      query.set_filter_number(entry->second);
    }
  }
  return message.SerializeAsString();
}

std::string encode_scan_call(const SendScan& call, uint64_t scan_id, LatencyObjective objective) {
  proto::ScanRequest message;
  for (const ShardId shard : *call.shards) {
    message.add_shards(to_underlying(shard));
  }
  encode_floors(call, message);
  message.set_scan_id(scan_id);
  message.set_objective_us(objective.latency / 1us);
  message.set_search_age_us(call.search_age / 1us);
  for (const uint32_t index : call.witnessed_indexes) {
    if (const std::string& text = (*call.plans)[index].job->request->query;
        !text.empty() && text.size() <= kMaxWitnessedTextBytes) {
      proto::WitnessedText& witnessed = *message.add_witnessed_texts();
      witnessed.set_query_index(index);
      witnessed.set_text(text);
    }
  }
  return message.SerializeAsString();
}

Result<std::vector<DecodedScanQuery>> decode_scan_request(const proto::ScanRequest& message) {
  std::vector<DecodedScanQuery> queries;
  queries.reserve(message.queries_size());
  for (const proto::ScanQuery& query : message.queries()) {
    if (query.k() == 0 || std::cmp_less(query.k(), query.group_keys_size() / 2) ||
        std::cmp_greater(query.filter_number(), message.filters_size())) {
      return make_error(ErrorCode::kInvalidArgument, "invalid scan query: k={}, filter_number={}", query.k(),
                        query.filter_number());
    }
    SearchRequest request{.k = query.k(),
                          .collapse = query.collapse(),
                          .collapse_field = query.collapse_field(),
                          .is_batch = query.is_batch(),
                          .timeout = std::chrono::milliseconds(query.timeout_ms()),
                          .client_timeout = std::chrono::milliseconds(query.client_timeout_ms())};
    if (query.filter_number() != 0) {
      request.filter = message.filters(static_cast<int>(query.filter_number()) - 1);
    }
    if (query.schema_version_limit() != 0) {
      request.schema_version = query.schema_version_limit() - 1;
    }
    request.group_keys = decode_group_keys(query);
    for (const proto::MemberScan& scan : query.member_scans()) {
      std::vector<ValueDigest> keys = decode_group_keys(scan);
      if (keys.empty() || scan.k() < keys.size()) {
        return make_error(ErrorCode::kInvalidArgument, "invalid member scan: k={}, group count={}", scan.k(),
                          keys.size());
      }
      request.member_searches.push_back({scan.filter(), scan.k(), std::move(keys)});
    }
    if (query.has_after()) {
      request.cursor = {SpaceId{message.space()}, query.after().distance(), query.after().id()};
    }
    DecodedScanQuery& decoded = queries.emplace_back();
    decoded.request = std::move(request);
    decoded.vector = query.vector();
    decoded.limits.k = query.k();
    decoded.limits.text_count = query.text_count();
    decoded.limits.threshold = decode_threshold(query);
    decoded.limits.max_document_count = query.max_document_count();
    decoded.limits.sampled_distances.assign(query.sampled_distances().begin(),
                                            query.sampled_distances().end());
    if (query.distance_limit() != 0) {
      decoded.max_distance = query.distance_limit() - 1;
    }
  }
  for (const proto::WitnessedText& witnessed : message.witnessed_texts()) {
    if (witnessed.query_index() >= queries.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a witnessed text has query_index={}, but the request has {} queries",
                        witnessed.query_index(), queries.size());
    }
    queries[witnessed.query_index()].request.query = witnessed.text();
  }
  return queries;
}

std::string encode_scan_response(SpaceId space, const ScanReplies& replies) {
  ArenaResponse storage;
  proto::ScanResponse& response = storage.get_message();
  response.set_space(to_underlying(space));
  response.set_elapsed_us(replies.elapsed / 1us);
  for (const QueryReply& reply : replies.replies) {
    proto::QueryReply& message = *response.add_replies();
    message.set_query_index(reply.query_index);
    message.set_is_confirmed(reply.is_confirmed);
    if (!reply.rejection.empty()) {
      message.set_rejection(reply.rejection);
    }
    if (reply.threshold) {
      encode_position(reply.threshold->distance, reply.threshold->id, *message.mutable_threshold());
    }
    for (const auto& [shard, reason] : reply.excluded) {
      proto::ExcludedShard& excluded = *message.add_excluded();
      excluded.set_shard(to_underlying(shard));
      excluded.set_reason(reason);
    }
    if (!reply.hits.empty() && !reply.hits.front().text.empty()) {
      message.mutable_contents()->reserve(count_hit_bytes(reply.hits));
    }
    for (const SearchHit& hit : reply.hits) {
      proto::ScanHit& encoded = *message.add_hits();
      encoded.set_id(hit.id);
      encoded.set_distance(hit.distance);
      encoded.set_version(hit.version);
      encoded.set_collapse_key(absl::Uint128Low64(hit.collapse_key));
      encoded.set_collapse_key_high(absl::Uint128High64(hit.collapse_key));
      encoded.set_copy_count(hit.copy_count);
      encoded.set_is_member(hit.is_member);
      encoded.set_text_bytes(hit.text.size());
      encoded.set_metadata_bytes(hit.metadata.size());
      message.mutable_contents()->append(hit.text.view()).append(hit.metadata.view());
    }
  }
  return response.SerializeAsString();
}

Result<ScanReplies> decode_scan_response(std::string_view payload, std::span<const ScanPlan> plans) {
  ArenaResponse storage;
  proto::ScanResponse& response = storage.get_message();
  if (!response.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kCorruption, "cannot parse a ScanResponse from {} bytes", payload.size());
  }
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(response));
  if (response.elapsed_us() > kMaxTimeUs) {
    return make_error(ErrorCode::kCorruption, "a scan reply has elapsed_us={}: expected 0 to {}",
                      response.elapsed_us(), kMaxTimeUs);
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
                                                        .threshold = decode_threshold(message),
                                                        .is_confirmed = message.is_confirmed()});
    for (const proto::ExcludedShard& excluded : message.excluded()) {
      reply.excluded.push_back({ShardId{excluded.shard()}, excluded.reason()});
    }
    DRIFTLESS_RETURN_IF_ERROR(decode_hits(message, reply.hits));
  }
  return ScanReplies{std::move(replies), std::chrono::microseconds(response.elapsed_us())};
}

}  // namespace driftless
