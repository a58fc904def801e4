#include "replica/scan/scan_service.h"

#include <functional>

#include "replica/scan/fenced_scan.h"
#include "replica/scan/scan_messages.h"

namespace driftless {
namespace {

// Shares the vectors with the check of a write and with its application.
Result<std::vector<EncodedVector>> embed_candidates(DriftService& drift, VectorCache& cache, SpaceId space,
                                                    TextSpan texts, std::span<const uint64_t> digests) {
  if (std::optional<std::vector<EncodedVector>> cached = cache.copy_vectors(digests)) {
    return std::move(*cached);
  }
  Result<std::vector<EncodedVector>> vectors = drift.embed_fast(space, texts);
  if (vectors) {
    cache.insert_evictable(*vectors);
  }
  return vectors;
}

// What the requests share. Except for the engine, use it on the loop's thread.
struct ScanService {
  EventLoop& loop;
  ReplicaHost& host;
  ScanEngine& engine;
  TextWorkers& text_workers;
  PassageService& passages;
  DriftService& drift;
  VectorCache& vector_cache;
  absl::flat_hash_map<uint64_t, std::weak_ptr<ScanReplyStream>> reply_streams;  // By scan ID.
  FenceEnvironment fences{loop, host,
                          std::bind_front(embed_candidates, std::ref(drift), std::ref(vector_cache))};
};

// Returns, for each query, whether it came with a text that has the query's vector. The gateway has any other
// query confirmed by a call that can arbitrate.
std::vector<bool> confirm_vectors(DriftService& drift, SpaceId space,
                                  std::span<const DecodedScanQuery> queries) {
  std::vector<std::string_view> texts;
  for (const DecodedScanQuery& query : queries) {
    if (!query.request.query.empty()) {
      texts.push_back(query.request.query);
    }
  }
  std::vector<bool> confirmations(queries.size());
  if (texts.empty()) {
    return confirmations;
  }
  const auto vectors = drift.embed_verified(space, texts, TextRole::kQuery, Detector::kQueryWitness);
  for (size_t index = 0, text_index = 0; vectors && index < queries.size(); ++index) {
    confirmations[index] =
        !queries[index].request.query.empty() && (*vectors)[text_index++] == queries[index].vector;
  }
  return confirmations;
}

// Returns a map that has all shards of the request. The sender may know of more or fewer splits than this
// node.
ShardMap find_request_map(ShardMap map, const proto::ScanRequest& request) {
  if (!map.has_unfinished_split() || request.shards().empty()) {
    return map;
  }
  const auto [first, last] = std::ranges::minmax(request.shards());
  const std::optional<ShardId> parent = map.find_parent(ShardId{last});
  SplitCounts counts = map.get_split_counts();
  counts.switched = std::min(first, std::max(counts.switched, parent ? to_underlying(*parent) + 1 : 0));
  return counts == map.get_split_counts() ? map : map.with_split_counts(counts);
}

Status start_scan(ScanService& service, const proto::ScanRequest& request, const ReplyStream& stream) {
  const TimePoint now = Clock::now();
  Result<std::vector<DecodedScanQuery>> queries = decode_scan_request(request);
  DRIFTLESS_RETURN_IF_ERROR(queries);
  const auto replies = std::make_shared<ScanReplyStream>(
      service.loop, service.passages, find_request_map(service.host.get_shard_map(), request), request,
      stream, *queries, confirm_vectors(service.drift, SpaceId{request.space()}, *queries));
  ScanContext context{service.engine,
                      service.text_workers,
                      {},
                      now + std::chrono::milliseconds(request.timeout_ms()),
                      replies};
  for (DecodedScanQuery& query : *queries) {
    std::vector<MemberSearch> member_searches = std::move(query.request.member_searches);
    IndexQuery& index_query = context.queries.emplace_back(convert_scan_query(now, std::move(query)));
    index_query.restrictions = service.host.get_restrictions();
    index_query.is_cancelled = replies->get_cancellation(context.queries.size() - 1);
    index_query.late_max_distance = replies->get_late_max_distance(context.queries.size() - 1);
    for (MemberSearch& search : member_searches) {
      IndexQuery& member_query = context.member_queries[context.queries.size() - 1].emplace_back(index_query);
      member_query.filter_text = std::make_shared<const std::string>(std::move(search.filter));
      member_query.k = search.k;
      member_query.group_keys = std::move(search.group_keys);
    }
  }
  service.reply_streams[request.scan_id()] = replies;
  start_fenced_scan(service.fences, request, std::make_shared<const ScanContext>(std::move(context)));
  return {};
}

}  // namespace

void register_scan_methods(RpcServer& server, EventLoop& loop, ReplicaHost& host, ScanEngine& engine,
                           TextWorkers& text_workers, PassageService& passages, DriftService& drift,
                           VectorCache& vector_cache) {
  const auto service = std::make_shared<ScanService>(
      ScanService{loop, host, engine, text_workers, passages, drift, vector_cache});
  server.register_streamed<proto::ScanRequest>(
      [service](const proto::ScanRequest& request, const ReplyStream& stream) {
        if (request.queries().empty()) {
          stream.finish("");
        } else if (const Status status = start_scan(*service, request, stream); !status) {
          stream.finish(tl::unexpected(status.error()));
        }
      });
  server.register_notification<proto::ScanUpdate>([service](const proto::ScanUpdate& message) {
    if (const auto replies = service->reply_streams[message.scan_id()].lock()) {
      replies->apply_update(message);
    }
  });
  loop.post_periodically(LatencyObjective().get_failure_timeout(), [service] {
    absl::erase_if(service->reply_streams, [](const auto& entry) { return entry.second.expired(); });
    service->fences.footprints.clear();
  });
}

}  // namespace driftless
