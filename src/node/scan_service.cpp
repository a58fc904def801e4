#include "node/scan_service.h"

#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "node/scan_messages.h"

namespace driftless {
namespace {

// Shards that are fenced wait for the others for at most this fraction of the request's timeout.
constexpr int kStragglerTimeoutDivisor = 4;

// One request. It belongs to the loop's thread until the scan starts, and then to the scan's callback.
class ScanOperation : public std::enable_shared_from_this<ScanOperation> {
 public:
  ScanOperation(ScanEngine& engine, const proto::ScanRequest& request, std::vector<IndexQuery> queries,
                Responder<proto::ScanResponse> respond)
      : engine_(engine),
        space_{request.space()},
        deadline_(start_time_ + std::chrono::milliseconds(request.timeout_ms())),
        queries_(std::move(queries)),
        respond_(std::move(respond)) {
    response_.set_space(request.space());
    shards_.reserve(request.shards_size());
    for (const uint32_t shard : request.shards()) {
      shards_.push_back({.shard = ShardId{shard}});
    }
  }

  void fence_shards(EventLoop& loop, const ReplicaHost& host) {
    // The extra count keeps a fence that fails at once from starting the scan.
    unfenced_count_ = awaited_count_ = shards_.size() + 1;
    for (size_t index = 0; index < shards_.size(); ++index) {
      ReplicaDriver* driver = host.find_replica(shards_[index].shard);
      if (driver == nullptr || !driver->is_serving()) {
        shards_[index].lease =
            tl::unexpected(driver == nullptr ? proto::EXCLUSION_UNREACHABLE : proto::EXCLUSION_UNVERIFIED);
        count_fence(true);
        continue;
      }
      const bool is_awaited = !driver->is_fence_stalled(start_time_);
      awaited_count_ -= is_awaited ? 0 : 1;
      driver->fence([self = shared_from_this(), index, is_awaited](const Result<ReplicaDataPointer>& data) {
        self->on_fenced(index, is_awaited, data);
      });
    }
    count_fence(true);
    if (unfenced_count_ > 1) {
      loop.post_after((deadline_ - start_time_) / kStragglerTimeoutDivisor, [weak_self = weak_from_this()] {
        if (const std::shared_ptr<ScanOperation> self = weak_self.lock()) {
          self->has_straggler_timeout_expired_ = true;
          self->start_scan_if_ready();
        }
      });
    }
  }

 private:
  struct ShardScan {
    ShardId shard{};
    std::shared_ptr<VectorReplica> vectors;
    tl::expected<ScanLease, proto::ExclusionReason> lease = tl::unexpected(proto::EXCLUSION_UNREACHABLE);
  };

  void on_fenced(size_t index, bool is_awaited, const Result<ReplicaDataPointer>& data) {
    if (has_scan_started_) {
      return;
    }
    ShardScan& shard = shards_[index];
    if (data) {
      shard.vectors = (*data)->vectors;
      shard.lease = shard.vectors->acquire_lease(space_);
      has_lease_ = has_lease_ || shard.lease;
    } else if (data.error().code == ErrorCode::kOverloaded) {
      shard.lease = tl::unexpected(proto::EXCLUSION_OVERLOADED);
    }
    count_fence(is_awaited);
  }

  void count_fence(bool is_awaited) {
    --unfenced_count_;
    awaited_count_ -= is_awaited ? 1 : 0;
    start_scan_if_ready();
  }

  void start_scan_if_ready() {
    if (!has_scan_started_ &&
        (unfenced_count_ == 0 || (has_lease_ && (awaited_count_ == 0 || has_straggler_timeout_expired_)))) {
      has_scan_started_ = true;
      submit_scan();
    }
  }

  void submit_scan() {
    std::vector<IndexSnapshotPointer> snapshots;
    for (const ShardScan& shard : shards_) {
      if (shard.lease) {
        snapshots.push_back(shard.lease->snapshot);
      }
    }
    if (snapshots.empty() || queries_.empty()) {
      send_reply(std::vector<IndexHits>(queries_.size()));
      return;
    }
    engine_.submit(std::move(snapshots), queries_, deadline_,
                   [self = shared_from_this()](const ScanResult& result) { self->on_scanned(result); });
  }

  void on_scanned(const ScanResult& result) {
    if (!result && result.error().code != ErrorCode::kOverloaded &&
        result.error().code != ErrorCode::kTimeout) {
      respond_(tl::unexpected(result.error()));
      return;
    }
    bool is_result_valid = result.has_value();
    for (ShardScan& shard : shards_) {
      if (shard.lease && (!result || !shard.vectors->is_lease_valid(*shard.lease))) {
        shard.lease = tl::unexpected(result ? proto::EXCLUSION_DRIFTED : proto::EXCLUSION_OVERLOADED);
        is_result_valid = false;
      }
    }
    // The hits of a drifted shard may have displaced others, so the remaining shards are scanned again.
    if (is_result_valid) {
      send_reply(*result);
    } else {
      submit_scan();
    }
  }

  void send_reply(std::span<const IndexHits> hits) {
    static prometheus::Histogram& latency =
        get_latency_histogram("node_scan_seconds", "Time from a scan request's arrival to its reply");
    static prometheus::Counter& query_counter = get_counter("node_queries_total", "Queries in scan requests");
    static prometheus::Counter& exclusion_counter =
        get_counter("node_excluded_shards_total", "Shards that this node left out of a scan request");
    for (const ShardScan& shard : shards_) {
      if (!shard.lease) {
        proto::ExcludedShard& excluded = *response_.add_excluded();
        excluded.set_shard(to_underlying(shard.shard));
        excluded.set_reason(shard.lease.error());
        exclusion_counter.Increment();
      }
    }
    encode_scan_hits(queries_, hits, response_);
    respond_(std::move(response_));
    query_counter.Increment(static_cast<double>(hits.size()));
    latency.Observe(get_elapsed_seconds(start_time_));
  }

  ScanEngine& engine_;
  const SpaceId space_;
  const TimePoint start_time_ = Clock::now();
  const TimePoint deadline_;
  const std::vector<IndexQuery> queries_;
  Responder<proto::ScanResponse> respond_;
  proto::ScanResponse response_;
  std::vector<ShardScan> shards_;

  // These stay with the loop's thread.
  size_t unfenced_count_ = 0;
  size_t awaited_count_ = 0;  // The unfenced shards that were not stalled when the request arrived.
  bool has_lease_ = false;
  bool has_straggler_timeout_expired_ = false;
  bool has_scan_started_ = false;
};

}  // namespace

void register_scan_method(RpcServer& server, EventLoop& loop, ReplicaHost& host, ScanEngine& engine) {
  server.register_method<proto::ScanRequest, proto::ScanResponse>(
      [&](const proto::ScanRequest& request, Responder<proto::ScanResponse> respond) {
        Result<std::vector<IndexQuery>> queries = decode_scan_queries(request);
        if (!queries) {
          respond(tl::unexpected(queries.error()));
          return;
        }
        std::make_shared<ScanOperation>(engine, request, std::move(*queries), std::move(respond))
            ->fence_shards(loop, host);
      });
}

}  // namespace driftless
