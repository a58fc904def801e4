#include "node/export_service.h"

#include "common/concurrency/pacer.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/metrics.h"
#include "common/passages/document_id.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr size_t kPageSizeBytes = size_t{2} << 20;
// On a busy node a page ends early, so that it arrives before the gateway's timeout.
constexpr auto kMaxPageDuration = std::chrono::milliseconds(500);
constexpr size_t kMaxQueuedPageCount = 32;
// The gateway lists them in a header.
constexpr int kMaxIncompleteDocumentCount = 64;
// An erasure waits for every pinned view. After the last page, a view only serves the retry of a lost reply.
constexpr std::chrono::seconds kIdleViewLifetime{30};
constexpr std::chrono::seconds kFinishedViewLifetime{5};
constexpr std::chrono::seconds kExpiryInterval{1};
constexpr size_t kMaxPinnedViewCount = 1024;

Result<proto::ExportResponse> read_page(const ShardView& view, Version after_version, TimePoint end_time) {
  static prometheus::Counter& byte_counter =
      get_counter("node_exported_bytes_total", "Bytes of passages that this node exported for backups");
  proto::ExportResponse page;
  std::string& lines = *page.mutable_lines();
  std::string document_id;
  Result<bool> is_incomplete;
  const auto append_passage = [&](PassageRecord& record, std::string_view text) {
    if (const auto location = parse_passage_id(record.id); location && location->document_id != document_id) {
      document_id = location->document_id;
      is_incomplete = view.find_document_row(document_id).map(&proto::DocumentRow::is_incomplete);
      if (is_incomplete.value_or(false)) {
        page.add_incomplete_document_ids(document_id);
      }
    }
    lines += format_passage_line({std::move(record.id), std::string(text), std::move(record.metadata)});
    lines += '\n';
    if (is_incomplete.has_value() && lines.size() < kPageSizeBytes && Clock::now() < end_time &&
        page.incomplete_document_ids_size() < kMaxIncompleteDocumentCount) {
      return true;
    }
    page.set_next_after_version(record.version);
    return false;
  };
  DRIFTLESS_RETURN_IF_ERROR(view.visit_texts({after_version + 1}, append_passage));
  DRIFTLESS_RETURN_IF_ERROR(is_incomplete);
  page.set_digest(hash_bytes(lines));
  page.set_passage_count(view.get_state().passage_count());
  byte_counter.Increment(static_cast<double>(lines.size()));
  return page;
}

Error make_no_replica_error(uint32_t shard) {
  return {ErrorCode::kUnavailable, fmt::format("this node has no replica of shard {}", shard)};
}

}  // namespace

ExportService::ExportService(ReplicaHost& host, const KeyReplica& keys, EventLoop& loop, size_t thread_count)
    : host_(host),
      loop_(loop),
      export_pool_("export", thread_count, set_deferrable_priority),
      repository_service_(host, keys, loop, thread_count) {
  release_expired_views();
}

void ExportService::stop() {
  repository_service_.stop();
  export_pool_.stop();
  const MutexLock lock(mutex_);
  pinned_views_.clear();
}

// On the pool, because the last reference to a replaced file takes time to release.
void ExportService::release_expired_views() {
  loop_.post_after(kExpiryInterval, [this] {
    export_pool_.submit([this] {
      const MutexLock lock(mutex_);
      std::erase_if(pinned_views_,
                    [](const auto& pinned) { return pinned.second.expiry_time < Clock::now(); });
    });
    release_expired_views();
  });
}

Result<ExportService::ViewPointer> ExportService::open_view(const ReplicaData& data,
                                                            const proto::ExportRequest& request) {
  if (const MutexLock lock(mutex_); request.has_snapshot_id()) {
    const auto pinned = pinned_views_.find(request.snapshot_id());
    if (pinned == pinned_views_.end() || pinned->second.shard != request.shard()) {
      return make_error(ErrorCode::kNotFound, "the node has restarted, or nothing was read from it for {} s",
                        kIdleViewLifetime.count());
    }
    return pinned->second.view;
  } else if (request.has_new_snapshot_id() && pinned_views_.size() >= kMaxPinnedViewCount) {
    return make_error(ErrorCode::kOverloaded, "{} snapshots are being exported", kMaxPinnedViewCount);
  }
  DRIFTLESS_RETURN_IF_ERROR(data.check_restore_finished());
  return data.access_store(
      [](const ShardStore& store) -> Result<ViewPointer> { return store.create_view(); });
}

Result<proto::ExportResponse> ExportService::export_page(const ReplicaData& data,
                                                         const proto::ExportRequest& request,
                                                         TimePoint end_time) {
  const Result<ViewPointer> view = open_view(data, request);
  DRIFTLESS_RETURN_IF_ERROR(view);
  Result<proto::ExportResponse> page = read_page(**view, request.after_version(), end_time);
  DRIFTLESS_RETURN_IF_ERROR(page);
  const bool is_last = page->next_after_version() == 0;
  if (request.has_snapshot_id() || (request.has_new_snapshot_id() && !is_last)) {
    const MutexLock lock(mutex_);
    pinned_views_[request.has_snapshot_id() ? request.snapshot_id() : request.new_snapshot_id()] = {
        *view, request.shard(), Clock::now() + (is_last ? kFinishedViewLifetime : kIdleViewLifetime)};
  }
  return page;
}

void ExportService::register_methods(RpcServer& server) {
  repository_service_.register_methods(server);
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
      [this, data = std::move(data), request, end_time = Clock::now() + kMaxPageDuration,
       respond = std::move(respond)]() mutable { respond(export_page(*data, request, end_time)); });
}

}  // namespace driftless
