#include "node/write_service.h"

#include "common/elapsed_time.h"
#include "common/metrics.h"

namespace driftless {
namespace {

constexpr size_t kMaxShardPendingBytes = size_t{32} << 20;
// Beyond this, each shard may still have one write pending. Otherwise the shards that lack a majority, whose
// writes stay pending, would stop the writes of all others.
constexpr size_t kMaxPendingBytes = size_t{64} << 20;
// What a request costs beyond its payload.
constexpr size_t kRequestOverheadBytes = 1024;

Result<std::string> check_and_encode(VectorReplica& vectors, proto::WriteBatch batch, TimePoint deadline) {
  if (Clock::now() > deadline) {
    return make_error(ErrorCode::kOverloaded, "the write's deadline passed before its digests were checked");
  }
  DRIFTLESS_RETURN_IF_ERROR(vectors.check_digests(batch));
  proto::LogRecord record;
  *record.mutable_write() = std::move(batch);
  return record.SerializeAsString();
}

tl::unexpected<Error> make_not_primary_error(ShardId shard) {
  return make_error(ErrorCode::kNotPrimary, "this node is not the primary of shard {}", to_underlying(shard));
}

}  // namespace

// One more thread than cores, because an arbitration blocks its thread.
WriteService::WriteService(ReplicaHost& host, EventLoop& loop, size_t thread_count)
    : host_(host), loop_(loop), check_pool_("write-check", thread_count + 1) {}

void WriteService::register_methods(RpcServer& server) {
  server.register_method<proto::WriteRequest, proto::WriteResponse>(
      [this](proto::WriteRequest request, Responder<proto::WriteResponse> respond) {
        handle_write(std::move(request), std::move(respond));
      });
}

void WriteService::handle_write(proto::WriteRequest request, Responder<proto::WriteResponse> respond) {
  static prometheus::Histogram& latency =
      get_latency_histogram("node_write_seconds", "Time from a write batch's arrival to its reply");
  static prometheus::Counter& mutation_counter =
      get_counter("node_mutations_total", "Puts and deletes that this node acknowledged as a primary");
  const ShardId shard{request.shard()};
  const ReplicaDriver* driver = host_.find_replica(shard);
  if (driver == nullptr || !driver->is_primary() || !driver->get_data()) {
    respond(make_not_primary_error(shard));
    return;
  }
  size_t& shard_pending_bytes = pending_bytes_by_shard_[shard];
  if (shard_pending_bytes >= kMaxShardPendingBytes ||
      (shard_pending_bytes > 0 && pending_bytes_ >= kMaxPendingBytes)) {
    respond(make_error(ErrorCode::kOverloaded,
                       "too many pending writes: shard_bytes={} (limit {}), node_bytes={} (limit {})",
                       shard_pending_bytes, kMaxShardPendingBytes, pending_bytes_, kMaxPendingBytes));
    return;
  }
  const size_t size_bytes = request.ByteSizeLong() + kRequestOverheadBytes;
  pending_bytes_ += size_bytes;
  shard_pending_bytes += size_bytes;
  const TimePoint start = Clock::now();
  const TimePoint deadline = start + std::chrono::milliseconds(request.timeout_ms());

  auto on_applied = [this, shard, size_bytes, start,
                     respond = std::move(respond)](Result<std::vector<Version>> outcome) mutable {
    pending_bytes_ -= size_bytes;
    pending_bytes_by_shard_[shard] -= size_bytes;
    latency.Observe(get_elapsed_seconds(start));
    respond(outcome.map([](const std::vector<Version>& versions) {
      mutation_counter.Increment(static_cast<double>(versions.size()));
      proto::WriteResponse response;
      response.mutable_versions()->Add(versions.begin(), versions.end());
      return response;
    }));
  };
  check_pool_.submit([this, shard, deadline, data = driver->get_data(),
                      batch = std::move(*request.mutable_batch()),
                      on_applied = std::move(on_applied)]() mutable {
    loop_.post([this, shard, deadline, payload = check_and_encode(*data->vectors, std::move(batch), deadline),
                on_applied = std::move(on_applied)]() mutable {
      propose_write(shard, std::move(payload), deadline, std::move(on_applied));
    });
  });
}

void WriteService::propose_write(ShardId shard, Result<std::string> payload, TimePoint deadline,
                                 ReplicaDriver::WriteCallback on_applied) {
  ReplicaDriver* driver = host_.find_replica(shard);
  if (!payload) {
    on_applied(tl::unexpected(payload.error()));
  } else if (driver == nullptr) {
    on_applied(make_not_primary_error(shard));
  } else {
    driver->propose(std::move(*payload), deadline, std::move(on_applied));
  }
}

}  // namespace driftless
