#include "node/export_service.h"

#include "common/hash.h"
#include "common/metrics.h"
#include "common/passages/passage.h"

namespace driftless {
namespace {

constexpr size_t kPageSizeBytes = size_t{2} << 20;
// On a busy node a page ends early, so that it arrives before the gateway's timeout.
constexpr auto kMaxPageDuration = std::chrono::milliseconds(500);
constexpr size_t kMaxQueuedPageCount = 32;

Result<proto::ExportResponse> read_page(const ReplicaData& data, Version after_version, TimePoint end_time) {
  static prometheus::Counter& byte_counter =
      get_counter("node_exported_bytes_total", "Bytes of passages that this node exported for backups");
  proto::ExportResponse page;
  std::string& lines = *page.mutable_lines();
  const auto view =
      data.access_store([](const ShardStore& store) -> Result<std::shared_ptr<const ShardView>> {
        return store.create_view();
      });
  DRIFTLESS_RETURN_IF_ERROR(view);
  DRIFTLESS_RETURN_IF_ERROR(
      (*view)->visit_texts({.begin = after_version + 1}, [&](PassageRecord& record, std::string_view text) {
        lines += format_passage_line({std::move(record.id), std::string(text), std::move(record.metadata)});
        lines += '\n';
        if (lines.size() < kPageSizeBytes && Clock::now() < end_time) {
          return true;
        }
        page.set_next_after_version(record.version);
        return false;
      }));
  page.set_digest(hash_bytes(lines));
  page.set_passage_count((*view)->get_state().passage_count());
  byte_counter.Increment(static_cast<double>(lines.size()));
  return page;
}

}  // namespace

ExportService::ExportService(ReplicaHost& host, size_t thread_count)
    : host_(host), export_pool_("export", thread_count, set_background_priority) {}

void ExportService::register_methods(RpcServer& server) {
  server.register_method<proto::ExportRequest, proto::ExportResponse>(
      [this](const proto::ExportRequest& request, Responder<proto::ExportResponse> respond) {
        ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
        if (driver == nullptr) {
          respond(
              make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", request.shard()));
          return;
        }
        driver->fence([this, after_version = request.after_version(),
                       respond = driver->withhold_until_stable(std::move(respond))](
                          Result<ReplicaDataPointer> data) mutable {
          if (data) {
            submit_export(std::move(*data), after_version, std::move(respond));
          } else {
            respond(tl::unexpected(data.error()));
          }
        });
      });
}

void ExportService::submit_export(ReplicaDataPointer data, Version after_version,
                                  Responder<proto::ExportResponse> respond) {
  if (export_pool_.get_queue_length() >= kMaxQueuedPageCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} export requests are waiting", kMaxQueuedPageCount));
    return;
  }
  export_pool_.submit(
      [data = std::move(data), after_version, end_time = Clock::now() + kMaxPageDuration,
       respond = std::move(respond)]() mutable { respond(read_page(*data, after_version, end_time)); });
}

}  // namespace driftless
