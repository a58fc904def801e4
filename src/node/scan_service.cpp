#include "node/scan_service.h"

#include <atomic>

#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "node/scan_messages.h"

namespace driftless {
namespace {

// Shards that are fenced wait for the others for at most this fraction of the request's timeout.
constexpr int kStragglerTimeoutDivisor = 4;

constexpr Duration kMinWideningDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxWideningDelay = std::chrono::milliseconds(20);
constexpr int kSmoothingDivisor = 16;

// What the requests share. Except for the engine, use it on the loop's thread.
struct ScanService {
  EventLoop& loop;
  ReplicaHost& host;
  ScanEngine& engine;
  Duration mean_fence_duration{};

  // Returns how long a fence waits for its first peers before it asks the others.
  Duration get_widening_delay() const {
    return std::clamp(2 * mean_fence_duration, kMinWideningDelay, kMaxWideningDelay);
  }
  void record_fence(Duration duration) {
    mean_fence_duration += (std::min(duration, kMaxWideningDelay) - mean_fence_duration) / kSmoothingDivisor;
  }
};

// One request. It belongs to the loop's thread until its fences have ended, and then to the scan's callback.
//
// If all its replicas have applied their logs, the scan starts at once, and the fences only have to confirm
// it. Otherwise, or if they do not, the scan follows the fences.
class ScanOperation : public std::enable_shared_from_this<ScanOperation> {
 public:
  ScanOperation(ScanService& service, const proto::ScanRequest& request, std::vector<IndexQuery> queries,
                Responder<proto::ScanResponse> respond)
      : service_(service),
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

  void start() {
    for (ShardScan& shard : shards_) {
      shard.driver = service_.host.find_replica(shard.shard);
    }
    start_early_scan();
    fence_shards();
  }

 private:
  struct ShardScan {
    ShardId shard{};
    ReplicaDriver* driver = nullptr;  // Valid in start(), and in the callback of its fence.
    std::optional<Epoch> caught_up_epoch;
    bool is_fenced = false;
    std::shared_ptr<VectorReplica> vectors;
    tl::expected<ScanLease, proto::ExclusionReason> lease = tl::unexpected(proto::EXCLUSION_UNREACHABLE);
  };

  void start_early_scan() {
    for (ShardScan& shard : shards_) {
      if (shard.driver != nullptr && shard.driver->is_serving()) {
        shard.caught_up_epoch = shard.driver->find_caught_up_epoch();
        if (!shard.caught_up_epoch || shard.driver->is_fence_stalled(start_time_)) {
          return;
        }
      }
    }
    for (ShardScan& shard : shards_) {
      if (shard.caught_up_epoch) {
        acquire_lease(shard, *shard.driver->get_data());
      }
    }
    is_early_scan_valid_ = try_submit_scan([self = shared_from_this()](QueryResults result) {
      self->early_result_ = std::move(result);
      self->join_early_scan();
    });
  }

  void join_early_scan() {
    if (--early_scan_pending_count_ == 0) {
      on_scanned(early_result_);
    }
  }

  void acquire_lease(ShardScan& shard, const ReplicaData& data) const {
    shard.vectors = data.vectors;
    shard.lease = shard.vectors->acquire_lease(space_);
  }

  void fence_shards() {
    // Beside a scan, a slow peer costs less than the messages to all peers.
    const FenceWidth width = is_early_scan_valid_ ? FenceWidth::kFewestPeers : FenceWidth::kAllPeers;
    // The extra count keeps a fence that fails at once from starting the scan.
    unfenced_count_ = awaited_count_ = shards_.size() + 1;
    for (size_t index = 0; index < shards_.size(); ++index) {
      ReplicaDriver* driver = shards_[index].driver;
      if (driver == nullptr || !driver->is_serving()) {
        shards_[index].lease =
            tl::unexpected(driver == nullptr ? proto::EXCLUSION_UNREACHABLE : proto::EXCLUSION_UNVERIFIED);
        count_fence(true);
        continue;
      }
      const bool is_awaited = !driver->is_fence_stalled(start_time_);
      awaited_count_ -= is_awaited ? 0 : 1;
      driver->fence(width,
                    [self = shared_from_this(), index, is_awaited](const Result<ReplicaDataPointer>& data) {
                      self->on_fenced(index, is_awaited, data);
                    });
    }
    count_fence(true);
    if (!have_fences_ended_) {
      service_.loop.post_after(std::min(service_.get_widening_delay(), get_straggler_timeout()),
                               [weak_self = weak_from_this(), fence_time = Clock::now()] {
                                 if (const auto self = weak_self.lock(); self && !self->have_fences_ended_) {
                                   self->widen_fences(fence_time);
                                 }
                               });
    }
  }

  Duration get_straggler_timeout() const { return (deadline_ - start_time_) / kStragglerTimeoutDivisor; }

  void widen_fences(TimePoint fence_time) {
    for (const ShardScan& shard : shards_) {
      if (ReplicaDriver* driver = service_.host.find_replica(shard.shard);
          driver != nullptr && !shard.is_fenced) {
        driver->widen_fences(fence_time);
      }
    }
    service_.loop.post_after(start_time_ + get_straggler_timeout() - Clock::now(),
                             [weak_self = weak_from_this()] {
                               if (const std::shared_ptr<ScanOperation> self = weak_self.lock()) {
                                 self->has_straggler_timeout_expired_ = true;
                                 self->end_fences_if_ready();
                               }
                             });
  }

  void on_fenced(size_t index, bool is_awaited, const Result<ReplicaDataPointer>& data) {
    if (have_fences_ended_) {
      return;
    }
    ShardScan& shard = shards_[index];
    if (data) {
      shard.is_fenced = true;
      if (!is_early_scan_valid_ || shard.caught_up_epoch != shard.driver->get_activated_epoch()) {
        is_early_scan_valid_ = false;
        acquire_lease(shard, **data);
      }
      has_lease_ = has_lease_ || shard.lease;
    } else {
      is_early_scan_valid_ = is_early_scan_valid_ && !shard.lease;
      shard.lease =
          tl::unexpected(data.error().code == ErrorCode::kOverloaded ? proto::EXCLUSION_OVERLOADED
                                                                     : proto::EXCLUSION_UNREACHABLE);
    }
    count_fence(is_awaited);
  }

  void count_fence(bool is_awaited) {
    --unfenced_count_;
    awaited_count_ -= is_awaited ? 1 : 0;
    end_fences_if_ready();
  }

  void end_fences_if_ready() {
    if (have_fences_ended_ ||
        (unfenced_count_ != 0 && !(has_lease_ && (awaited_count_ == 0 || has_straggler_timeout_expired_)))) {
      return;
    }
    have_fences_ended_ = true;
    service_.record_fence(Clock::now() - start_time_);
    for (ShardScan& shard : shards_) {
      if (shard.lease && !shard.is_fenced) {
        shard.lease = tl::unexpected(proto::EXCLUSION_UNREACHABLE);
        is_early_scan_valid_ = false;
      }
    }
    if (is_early_scan_valid_) {
      join_early_scan();
    } else {
      submit_scan();
    }
  }

  void submit_scan() {
    if (!try_submit_scan(
            [self = shared_from_this()](const QueryResults& result) { self->on_scanned(result); })) {
      send_reply(QueryResults(queries_.size()));
    }
  }

  // Returns false, and drops on_result, if there is nothing to scan.
  bool try_submit_scan(Callback<void(QueryResults)> on_result) {
    std::vector<IndexSnapshotPointer> snapshots;
    for (const ShardScan& shard : shards_) {
      if (shard.lease) {
        snapshots.push_back(shard.lease->snapshot);
      }
    }
    if (snapshots.empty() || queries_.empty()) {
      return false;
    }
    service_.engine.submit_batch(std::move(snapshots), queries_, deadline_, std::move(on_result));
    return true;
  }

  void on_scanned(const QueryResults& results) {
    const Status result = find_scan_failure(results);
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
      send_reply(results);
    } else {
      submit_scan();
    }
  }

  void send_reply(const QueryResults& hits) {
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
    response_.set_elapsed_us((Clock::now() - start_time_) / std::chrono::microseconds(1));
    respond_(std::move(response_));
    query_counter.Increment(static_cast<double>(hits.size()));
    latency.Observe(get_elapsed_seconds(start_time_));
  }

  ScanService& service_;
  const SpaceId space_;
  const TimePoint start_time_ = Clock::now();
  const TimePoint deadline_;
  const std::vector<IndexQuery> queries_;
  Responder<proto::ScanResponse> respond_;
  proto::ScanResponse response_;
  std::vector<ShardScan> shards_;

  QueryResults early_result_;
  std::atomic<int> early_scan_pending_count_ = 2;  // Its result, and its confirmation by the fences.

  // These stay with the loop's thread.
  size_t unfenced_count_ = 0;
  size_t awaited_count_ = 0;  // The unfenced shards that were not stalled when the request arrived.
  bool has_lease_ = false;
  bool has_straggler_timeout_expired_ = false;
  bool have_fences_ended_ = false;
  bool is_early_scan_valid_ = false;
};

}  // namespace

void register_scan_method(RpcServer& server, EventLoop& loop, ReplicaHost& host, ScanEngine& engine) {
  server.register_method<proto::ScanRequest, proto::ScanResponse>(
      [service = std::make_unique<ScanService>(ScanService{loop, host, engine})](
          const proto::ScanRequest& request, Responder<proto::ScanResponse> respond) {
        Result<std::vector<IndexQuery>> queries = decode_scan_queries(request);
        if (!queries) {
          respond(tl::unexpected(queries.error()));
          return;
        }
        std::make_shared<ScanOperation>(*service, request, std::move(*queries), std::move(respond))->start();
      });
}

}  // namespace driftless
