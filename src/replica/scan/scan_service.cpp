#include "replica/scan/scan_service.h"

#include "replica/scan/fenced_scan.h"
#include "replica/scan/scan_messages.h"

namespace driftless {
namespace {

constexpr std::chrono::milliseconds kStreamCleanupInterval{200};

// What the requests share. Except for the engine, use it on the loop's thread.
struct ScanService {
  EventLoop& loop;
  ReplicaHost& host;
  ScanEngine& engine;
  TextWorkers& text_workers;
  PassageService& passages;
  absl::flat_hash_map<uint64_t, std::weak_ptr<ScanReplyStream>> reply_streams;  // By scan ID.
  std::unique_ptr<MedianQueryDuration> median_duration = std::make_unique<MedianQueryDuration>();
};

void handle_scan(ScanService& service, const proto::ScanRequest& request, const ReplyStream& stream) {
  Result<std::vector<IndexQuery>> queries = decode_scan_queries(request);
  if (!queries || queries->empty()) {
    stream.finish(queries.map([](const auto&) { return std::string(); }));
    return;
  }
  const auto replies =
      std::make_shared<ScanReplyStream>(service.loop, service.passages, *service.median_duration,
                                        service.host.get_shard_count(), request, stream);
  service.reply_streams[request.scan_id()] = replies;
  for (size_t index = 0; index < queries->size(); ++index) {
    (*queries)[index].is_cancelled = replies->get_cancellation(index);
  }
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(request.timeout_ms());
  auto context = std::make_shared<const ScanContext>(
      ScanContext{service.engine, service.text_workers, std::move(*queries), deadline, replies});
  start_fenced_scan(service.loop, service.host, request, std::move(context));
}

}  // namespace

void register_scan_methods(RpcServer& server, EventLoop& loop, ReplicaHost& host, ScanEngine& engine,
                           TextWorkers& text_workers, PassageService& passages) {
  const auto service = std::make_shared<ScanService>(ScanService{loop, host, engine, text_workers, passages});
  server.register_streamed<proto::ScanRequest>(
      [service](const proto::ScanRequest& request, const ReplyStream& stream) {
        handle_scan(*service, request, stream);
      });
  server.register_notification<proto::ScanCancel>([service](const proto::ScanCancel& message) {
    if (const auto replies = service->reply_streams[message.scan_id()].lock()) {
      for (const uint32_t query_index : message.query_indexes()) {
        replies->cancel_query(query_index);
      }
    }
  });
  loop.post_periodically(kStreamCleanupInterval, [service] {
    absl::erase_if(service->reply_streams, [](const auto& entry) { return entry.second.expired(); });
  });
}

}  // namespace driftless
