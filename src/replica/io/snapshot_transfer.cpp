#include "replica/io/snapshot_transfer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <thread>

#include "common/metrics.h"
#include "common/random_id.h"
#include "membership/node_resources.h"
#include "storage/tables/table_id.h"

namespace driftless {
namespace {

constexpr size_t kMinChunkBytes = size_t{16} << 10;
constexpr size_t kMaxChunkBytes = size_t{1} << 20;
constexpr size_t kMaxTransferCount = 64;
constexpr auto kTargetChunkDuration = std::chrono::seconds(1);
// The connection to a source that has stopped or is paused fails sooner.
constexpr auto kChunkTimeout = std::chrono::seconds(30);
constexpr auto kDiskStallTimeout = std::chrono::seconds(10);
constexpr auto kStopPollInterval = std::chrono::milliseconds(100);
// Exceeds kDiskStallTimeout, so that the controller can replace the replica.
constexpr auto kSpaceWaitTimeout = std::chrono::seconds(15);
// The vector and the word index of a passage, which are built after the snapshot.
constexpr int64_t kDerivedBytesPerPassage = 220;

}  // namespace

SnapshotTransfers::SnapshotTransfers(Database& database, std::filesystem::path database_directory,
                                     std::string cluster_id, EventLoop& loop, RpcCredentials credentials,
                                     std::function<void(ShardId)> on_shortage)
    : database_(database),
      database_directory_(std::move(database_directory)),
      on_shortage_(std::move(on_shortage)),
      cluster_id_(std::move(cluster_id)),
      client_(loop, std::move(credentials)) {}

void SnapshotTransfers::serve_chunk(ReplicaDataPointer data, proto::SnapshotRequest request,
                                    Responder<proto::SnapshotChunk> respond) {
  if (sender_.get_queue_length() >= kMaxTransferCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} snapshot requests are waiting", kMaxTransferCount));
    return;
  }
  sender_.submit([this, data = std::move(data), request = std::move(request),
                  respond = std::move(respond)]() mutable { respond(read_chunk(*data, request)); });
}

Result<proto::SnapshotChunk> SnapshotTransfers::read_chunk(const ReplicaData& data,
                                                           const proto::SnapshotRequest& request) {
  if (request.cluster_id() != cluster_id_) {
    return make_error(ErrorCode::kConflict, "cluster ID mismatch: expected={}, actual={}", cluster_id_,
                      request.cluster_id());
  }
  if (request.chunk_index() == 0 && transfers_.size() < kMaxTransferCount) {
    DRIFTLESS_RETURN_IF_ERROR(data.access_store([&](const ShardStore& store) {
      transfers_[request.transfer_id()].reader = store.create_snapshot_reader();
      return Status();
    }));
  }
  const auto found = transfers_.find(request.transfer_id());
  if (found == transfers_.end() || found->second.next_chunk_index++ != request.chunk_index()) {
    return make_error(ErrorCode::kUnavailable, "chunk {} of shard {} belongs to no running transfer",
                      request.chunk_index(), request.shard());
  }
  Transfer& transfer = found->second;
  const bool was_chunk_slow = Clock::now() - transfer.last_request_time > kTargetChunkDuration;
  transfer.chunk_limit_bytes =
      std::clamp(was_chunk_slow ? transfer.chunk_limit_bytes / 2
                                : std::max(transfer.chunk_limit_bytes, 2 * transfer.last_chunk_bytes),
                 kMinChunkBytes, kMaxChunkBytes);
  transfer.last_request_time = Clock::now();
  Result<proto::SnapshotChunk> chunk = transfer.reader->read_chunk(transfer.chunk_limit_bytes);
  transfer.last_chunk_bytes = chunk ? chunk->ByteSizeLong() : 0;
  if (!chunk || chunk->has_end()) {
    transfers_.erase(found);
  }
  return chunk;
}

void SnapshotTransfers::expire_transfers() {
  sender_.submit([this] {
    std::erase_if(transfers_, [](const auto& transfer) {
      return Clock::now() - transfer.second.last_request_time > kChunkTimeout;
    });
  });
}

Result<proto::SnapshotChunk> SnapshotTransfers::fetch_chunk(const std::string& address,
                                                            const proto::SnapshotRequest& request) {
  const auto promise = std::make_shared<std::promise<Result<proto::SnapshotChunk>>>();
  auto future = promise->get_future();
  client_.call<proto::SnapshotChunk>(
      address, request, kChunkTimeout,
      [promise](Result<proto::SnapshotChunk> chunk) { promise->set_value(std::move(chunk)); });
  while (!is_stopping_) {
    if (future.wait_for(kStopPollInterval) == std::future_status::ready) {
      return future.get();
    }
  }
  return make_error(ErrorCode::kUnavailable, "the node is stopping");
}

void SnapshotTransfers::install(ShardId shard, std::string source_address,
                                Callback<void(Status)> on_finished) {
  receivers_.submit([this, shard, address = std::move(source_address),
                     on_finished = std::move(on_finished)]() mutable {
    static prometheus::Counter& received_bytes =
        get_counter("node_snapshot_received_bytes_total", "Bytes of snapshots received from other replicas");
    spdlog::info("shard {}: installing a snapshot from {}", to_underlying(shard), address);
    proto::SnapshotRequest request;
    request.set_cluster_id(cluster_id_);
    request.set_shard(to_underlying(shard));
    request.set_transfer_id(generate_random_id());
    set_waiting_for_disk(shard, true);
    int64_t initial_usable_bytes = 0;
    int64_t passage_count = 0;
    Status status = database_.install_snapshot(shard, [&]() -> Result<proto::SnapshotChunk> {
      if (request.chunk_index() == 0) {
        DRIFTLESS_RETURN_IF_ERROR(wait_for_space(shard));
        initial_usable_bytes = read_usable_bytes();
      }
      set_waiting_for_disk(shard, false);
      auto chunk = fetch_chunk(address, request);
      set_waiting_for_disk(shard, true);
      request.set_chunk_index(request.chunk_index() + 1);
      received_bytes.Increment(chunk ? static_cast<double>(chunk->ByteSizeLong()) : 0);
      DRIFTLESS_RETURN_IF_ERROR(chunk);
      passage_count +=
          chunk->has_table() && Table{chunk->table()} == Table::kRecords ? chunk->keys_size() : 0;
      if (read_usable_bytes() <
          static_cast<int64_t>(chunk->ByteSizeLong()) + kDerivedBytesPerPassage * passage_count) {
        on_shortage_(shard);
        const MutexLock lock(mutex_);
        insufficient_bytes_[shard] = initial_usable_bytes;
        return make_error(ErrorCode::kOverloaded, "it does not fit on the disk: usable_bytes={}",
                          initial_usable_bytes);
      }
      return chunk;
    });
    set_waiting_for_disk(shard, false);
    on_finished(std::move(status));
  });
}

int64_t SnapshotTransfers::read_usable_bytes() const {
  std::error_code error;
  const std::filesystem::space_info disk = space(database_directory_, error);
  return error ? INT64_MAX
               : static_cast<int64_t>(disk.available) -
                     static_cast<int64_t>(compute_disk_reserve_bytes(disk.capacity));
}

Status SnapshotTransfers::wait_for_space(ShardId shard) {
  MutexLock lock(mutex_);
  const auto insufficient = insufficient_bytes_.extract(shard);
  lock.unlock();
  if (insufficient.empty()) {
    return {};
  }
  // After the timeout it tries again, because the shard may have shrunk.
  const int64_t required_bytes = std::max<int64_t>(0, insufficient.mapped()) + int64_t{kMaxChunkBytes};
  for (const TimePoint deadline = Clock::now() + kSpaceWaitTimeout;
       Clock::now() < deadline && read_usable_bytes() < required_bytes;) {
    if (is_stopping_) {
      return make_error(ErrorCode::kUnavailable, "the node is stopping");
    }
    std::this_thread::sleep_for(kStopPollInterval);
  }
  return {};
}

void SnapshotTransfers::set_waiting_for_disk(ShardId shard, bool is_waiting) {
  const MutexLock lock(mutex_);
  if (is_waiting) {
    disk_wait_start_times_[shard] = Clock::now();
  } else {
    disk_wait_start_times_.erase(shard);
  }
}

bool SnapshotTransfers::is_installation_blocked() const {
  const MutexLock lock(mutex_);
  return std::ranges::any_of(disk_wait_start_times_, [](const auto& entry) {
    return Clock::now() - entry.second > kDiskStallTimeout;
  });
}

void SnapshotTransfers::stop() {
  is_stopping_ = true;
  sender_.stop();
  receivers_.stop();
}

}  // namespace driftless
