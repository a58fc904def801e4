#include "replica/io/snapshot_transfer.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/random_id.h"

namespace driftless {
namespace {

constexpr size_t kChunkSizeBytes = size_t{1} << 20;
constexpr size_t kMaxTransferCount = 64;
constexpr auto kChunkTimeout = std::chrono::seconds(5);
constexpr auto kTransferIdleTimeout = std::chrono::seconds(30);

}  // namespace

SnapshotTransfers::SnapshotTransfers(Database& database, std::string cluster_id, EventLoop& loop,
                                     RpcCredentials credentials)
    : database_(database), cluster_id_(std::move(cluster_id)), client_(loop, std::move(credentials)) {}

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
  found->second.last_request_time = Clock::now();
  Result<proto::SnapshotChunk> chunk = found->second.reader->read_chunk(kChunkSizeBytes);
  if (!chunk || chunk->has_end()) {
    transfers_.erase(found);
  }
  return chunk;
}

void SnapshotTransfers::expire_transfers() {
  sender_.submit([this] {
    std::erase_if(transfers_, [](const auto& transfer) {
      return Clock::now() - transfer.second.last_request_time > kTransferIdleTimeout;
    });
  });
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
    on_finished(database_.install_snapshot(shard, [&]() -> Result<proto::SnapshotChunk> {
      if (is_stopping_) {
        return make_error(ErrorCode::kUnavailable, "the node is stopping");
      }
      auto chunk = client_.call_blocking<proto::SnapshotChunk>(address, request, kChunkTimeout);
      request.set_chunk_index(request.chunk_index() + 1);
      received_bytes.Increment(chunk ? static_cast<double>(chunk->ByteSizeLong()) : 0);
      return chunk;
    }));
  });
}

void SnapshotTransfers::stop() {
  is_stopping_ = true;
  sender_.stop();
  receivers_.stop();
}

}  // namespace driftless
