#include "node/export_service.h"

#include "common/hash.h"
#include "common/json.h"
#include "common/metrics.h"
#include "common/passages/passage.h"

namespace driftless {
namespace {

constexpr size_t kPageSizeBytes = size_t{2} << 20;
// On a busy node a page ends early, so that it arrives before the gateway's timeout.
constexpr auto kMaxPageDuration = std::chrono::milliseconds(500);
constexpr size_t kMaxQueuedPageCount = 32;

Result<proto::ExportResponse> read_page(const ReplicaData& data, const proto::ExportRequest& request,
                                        TimePoint end_time) {
  static prometheus::Counter& byte_counter =
      get_counter("node_exported_bytes_total", "Bytes of passages that this node exported for backups");
  DRIFTLESS_RETURN_IF_ERROR(data.check_restore_finished());
  proto::ExportResponse page;
  std::string& lines = *page.mutable_lines();
  const auto view =
      data.access_store([](const ShardStore& store) -> Result<std::shared_ptr<const ShardView>> {
        return store.create_view();
      });
  DRIFTLESS_RETURN_IF_ERROR(view);
  const auto end_line = [&](Version version) {
    lines += '\n';
    if (lines.size() < kPageSizeBytes && Clock::now() < end_time) {
      return true;
    }
    page.set_next_after_version(version);
    return false;
  };
  const auto append_id = [&](PassageRecord& record) {
    append_json_string(lines, record.id);
    return end_line(record.version);
  };
  const auto append_passage = [&](PassageRecord& record, std::string_view text) {
    lines += format_passage_line({std::move(record.id), std::string(text), std::move(record.metadata)});
    return end_line(record.version);
  };
  const VersionRange range{request.after_version() + 1, request.last_version() + 1};
  DRIFTLESS_RETURN_IF_ERROR(request.lists_only_ids() ? (*view)->visit_records(range, append_id)
                                                     : (*view)->visit_texts(range, append_passage));
  page.set_digest(hash_bytes(lines));
  page.set_passage_count((*view)->get_state().passage_count());
  byte_counter.Increment(static_cast<double>(lines.size()));
  return page;
}

Error make_no_replica_error(uint32_t shard) {
  return {ErrorCode::kUnavailable, fmt::format("this node has no replica of shard {}", shard)};
}

}  // namespace

ExportService::ExportService(ReplicaHost& host, size_t thread_count)
    : host_(host), export_pool_("export", thread_count, set_background_priority) {}

void ExportService::register_methods(RpcServer& server) {
  server.register_method<proto::ExportRequest, proto::ExportResponse>(
      std::bind_front(&ExportService::handle_export, this));
  server.register_method<proto::ShardStateRequest, proto::ShardStateResponse>(
      std::bind_front(&ExportService::handle_state_request, this));
}

void ExportService::handle_export(const proto::ExportRequest& request,
                                  Responder<proto::ExportResponse> respond) {
  ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
  if (driver == nullptr) {
    respond(tl::unexpected(make_no_replica_error(request.shard())));
    return;
  }
  driver->fence([this, request, respond = driver->withhold_until_stable(std::move(respond))](
                    Result<ReplicaDataPointer> data) mutable {
    if (data) {
      submit_export(std::move(*data), request, std::move(respond));
    } else {
      respond(tl::unexpected(data.error()));
    }
  });
}

void ExportService::handle_state_request(const proto::ShardStateRequest& request,
                                         Responder<proto::ShardStateResponse> respond) {
  ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
  if (driver == nullptr) {
    respond(tl::unexpected(make_no_replica_error(request.shard())));
    return;
  }
  driver->fence([this, respond = driver->withhold_until_stable(std::move(respond))](
                    const Result<ReplicaDataPointer>& fenced) mutable {
    respond(fenced.map([this](const ReplicaDataPointer& data) {
      proto::ShardStateResponse response;
      *response.mutable_state() = data->store->get_state();
      *response.mutable_spaces() = host_.get_view().settings.spaces();
      return response;
    }));
  });
}

void ExportService::submit_export(ReplicaDataPointer data, const proto::ExportRequest& request,
                                  Responder<proto::ExportResponse> respond) {
  if (export_pool_.get_queue_length() >= kMaxQueuedPageCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} export requests are waiting", kMaxQueuedPageCount));
    return;
  }
  export_pool_.submit(
      [data = std::move(data), request, end_time = Clock::now() + kMaxPageDuration,
       respond = std::move(respond)]() mutable { respond(read_page(*data, request, end_time)); });
}

}  // namespace driftless
