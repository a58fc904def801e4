#include "node/backup/backup_service.h"

#include <spdlog/spdlog.h>

#include "backup/catalog.h"
#include "backup/packs/shard_backup.h"
#include "backup/restore_batches.h"
#include "backup/store/authorized_store.h"
#include "backup/store/repository_location.h"
#include "common/concurrency/mutex.h"
#include "common/concurrency/pacer.h"
#include "common/metrics.h"
#include "membership/key_replica.h"
#include "node/backup/shard_documents.h"
#include "replica/replica_host.h"
#include "replication/split_state.h"

namespace driftless {
namespace {

constexpr std::chrono::seconds kReplyDelay{1};
// An erasure waits for the view of an upload, so an upload ends when nobody has asked for it for this long.
constexpr std::chrono::seconds kAbandonmentTimeout{30};
// Each step of a backup asks the replicas in the same order. One that keeps failing late must stop trying, or
// the upload of the next one would be abandoned each time.
constexpr std::chrono::seconds kLateFailureDuration{5};
constexpr int kMaxLateFailureCount = 2;
constexpr size_t kMaxQueuedPackCount = 64;
// The threads also wait for the repository.
constexpr size_t kMinThreadCount = 2;

}  // namespace

struct BackupService::Upload {
  explicit Upload(const KeyReplica& node_keys) : keys(node_keys) {}

  const KeyReplica& keys;
  proto::BackupShardRequest request;
  mutable Mutex mutex;
  std::string key_name GUARDED_BY(mutex);  // Of the last request, since another key may continue the backup.
  // Used on the loop's thread.
  std::optional<Result<std::string>> index_name;  // Unset while it runs.
  TimePoint start_time;
  TimePoint last_request_time;
  std::stop_source stop_source;  // Of the running attempt.
  int late_failure_count = 0;
  bool is_result_sent = false;
  std::vector<Responder<proto::BackupShardResponse>> responders;

  void send_replies() {
    is_result_sent |= index_name && !responders.empty();
    proto::BackupShardResponse response;
    for (auto& respond : std::exchange(responders, {})) {
      respond(index_name.value_or("").map([&](const std::string& name) {
        response.set_index_name(name);
        return response;
      }));
    }
  }

  Status check_key() const {
    const MutexLock lock(mutex);
    const std::string name = key_name;
    if (!name.empty() &&
        !keys.read_table([&](const KeyTable& table) { return table.accepts_caller(name); })) {
      return make_error(ErrorCode::kUnauthenticated, "the API key \"{}\" was revoked during the backup",
                        name);
    }
    return {};
  }

  Result<std::unique_ptr<ObjectStore>> open_store(const std::stop_token& stop) const {
    return open_repository(request.repository(), stop).map([this](std::unique_ptr<ObjectStore> store) {
      return create_authorized_store(std::move(store), std::bind_front(&Upload::check_key, this));
    });
  }

  // Blocks.
  Result<proto::BackupShardIndex> upload_packs(const ReplicaData& data, const std::stop_token& stop) {
    static prometheus::Counter& byte_counter = get_counter(
        "node_backup_uploaded_bytes_total", "Bytes that this node uploaded to backup repositories");
    const auto store = open_store(stop);
    DRIFTLESS_RETURN_IF_ERROR(store);
    DRIFTLESS_RETURN_IF_ERROR(data.check_restore_finished());
    const auto view =
        data.access_store([](const ShardStore& shard) -> Result<std::shared_ptr<const ShardView>> {
          return shard.create_view();
        });
    DRIFTLESS_RETURN_IF_ERROR(view);
    DRIFTLESS_RETURN_IF_ERROR(check_split_permits_reads((*view)->get_state()));
    // The oldest open space has a digest for every passage.
    const auto& spaces = (*view)->get_state().open_spaces();
    ShardBackup backup(**store, request.backup_id(), SpaceId{spaces.empty() ? 0 : spaces[0].space()},
                       std::bind_front(&ShardView::read_texts, view->get()));
    DRIFTLESS_RETURN_IF_ERROR(
        request.base_index_name().empty() ? Status() : backup.load_base(request.base_index_name()));
    DRIFTLESS_RETURN_IF_ERROR(visit_shard_documents(**view, [&](BackupDocument document) -> Status {
      if (stop.stop_requested()) {
        return make_error(ErrorCode::kUnavailable,
                          "the node is stopping, or nobody has continued the backup for {} s",
                          kAbandonmentTimeout.count());
      }
      pace_thread();
      return backup.add_document(std::move(document));
    }));
    Result<proto::BackupShardIndex> index = backup.finish_index();
    DRIFTLESS_RETURN_IF_ERROR(index);
    index->set_last_version((*view)->get_state().last_version());
    byte_counter.Increment(static_cast<double>(index->totals().uploaded_bytes()));
    return index;
  }

  Result<std::string> upload_index(const proto::BackupShardIndex& index, const std::stop_token& stop) const {
    return open_store(stop).and_then([&](const auto& store) {
      return write_shard_index(*store, request.backup_id(), ShardId{request.shard()}, index);
    });
  }
};

BackupService::BackupService(ReplicaHost& host, const KeyReplica& keys, EventLoop& loop, size_t thread_count)
    : host_(host),
      keys_(keys),
      loop_(loop),
      upload_pool_("backup-upload", std::max(thread_count, kMinThreadCount), set_deferrable_priority),
      object_pool_("backup-object", std::max(thread_count, kMinThreadCount), set_deferrable_priority) {}

void BackupService::stop() {
  stop_source_.request_stop();
  upload_pool_.stop();
  object_pool_.stop();
}

void BackupService::register_methods(RpcServer& server) {
  server.register_method<proto::BackupShardRequest, proto::BackupShardResponse>(
      std::bind_front(&BackupService::handle_shard_request, this));
  server.register_method<proto::BackupPackRequest, proto::BackupPackResponse>(
      [this](proto::BackupPackRequest request, Responder<proto::BackupPackResponse> respond) {
        if (object_pool_.get_queue_length() >= kMaxQueuedPackCount) {
          respond(make_error(ErrorCode::kOverloaded, "{} packs are waiting to be read", kMaxQueuedPackCount));
          return;
        }
        object_pool_.submit([this, request = std::move(request), respond = std::move(respond)]() mutable {
          respond(open_repository(request.repository(), stop_source_.get_token())
                      .and_then([&](const auto& store) { return read_restore_batches(*store, request); }));
        });
      });
}

void BackupService::handle_shard_request(const proto::BackupShardRequest& request,
                                         Responder<proto::BackupShardResponse> respond) {
  const auto [entry, is_new] =
      uploads_.try_emplace({request.backup_id(), request.shard()}, std::make_shared<Upload>(keys_));
  const UploadPointer upload = entry->second;
  upload->last_request_time = Clock::now();
  {
    const MutexLock lock(upload->mutex);
    upload->key_name = request.key_name();
  }
  upload->responders.push_back(std::move(respond));
  const std::optional<Result<std::string>>& result = upload->index_name;
  if (result && (result->has_value() || upload->late_failure_count == kMaxLateFailureCount ||
                 !upload->is_result_sent)) {
    upload->send_replies();
    return;
  }
  loop_.post_after(kReplyDelay, [upload] { upload->send_replies(); });
  if (is_new || result) {
    upload->request = request;
    start_upload(upload);
  }
  if (is_new) {
    schedule_expiry(entry->first);
  }
}

void BackupService::schedule_expiry(const UploadKey& key) {
  loop_.post_after(kReplyDelay, [this, key] {
    Upload& upload = *uploads_.at(key);
    if (Clock::now() > upload.last_request_time + kAbandonmentTimeout) {
      if (upload.index_name) {
        uploads_.erase(key);
        return;
      }
      upload.stop_source.request_stop();
    }
    schedule_expiry(key);
  });
}

void BackupService::start_upload(const UploadPointer& upload) {
  upload->index_name.reset();
  upload->is_result_sent = false;
  upload->start_time = Clock::now();
  upload->stop_source = std::stop_source();
  const uint32_t shard = upload->request.shard();
  ReplicaDriver* driver = host_.find_replica(ShardId{shard});
  if (driver == nullptr) {
    finish_upload(upload, make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", shard));
    return;
  }
  // A gateway takes a stored index for finished, so it is stored only once a read could have returned its
  // state.
  auto on_packs = driver->withhold_until_stable<proto::BackupShardIndex>(
      [this, upload](Result<proto::BackupShardIndex> index) {
        object_pool_.submit([this, upload, index = std::move(index)] {
          loop_.post([this, upload, name = index.and_then([&](const proto::BackupShardIndex& stable) {
            return upload->upload_index(stable, stop_source_.get_token());
          })] { finish_upload(upload, name); });
        });
      });
  driver->fence([this, upload, on_packs = std::move(on_packs)](Result<ReplicaDataPointer> data) mutable {
    if (!data) {
      finish_upload(upload, tl::unexpected(data.error()));
      return;
    }
    upload_pool_.submit([this, upload, stop_source = upload->stop_source, data = std::move(*data),
                         on_packs = std::move(on_packs)]() mutable {
      const std::stop_callback on_stop(stop_source_.get_token(), [&] { stop_source.request_stop(); });
      on_packs(upload->upload_packs(*data, stop_source.get_token()));
    });
  });
}

void BackupService::finish_upload(const UploadPointer& upload, Result<std::string> index_name) {
  const proto::BackupShardRequest& request = upload->request;
  if (!index_name) {
    upload->late_failure_count += Clock::now() > upload->start_time + kLateFailureDuration ? 1 : 0;
    spdlog::warn("cannot upload shard {} for the backup {}: {}", request.shard(), request.backup_id(),
                 index_name.error().message);
  }
  upload->index_name = std::move(index_name);
  upload->send_replies();
}

}  // namespace driftless
