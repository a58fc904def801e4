#include "replica/scan/scan_service.h"

#include "replica/scan/scan_attempt.h"
#include "replica/scan/scan_messages.h"

namespace driftless {
namespace {

// Shards that are fenced wait for the others for at most this fraction of the request's timeout.
constexpr int kStragglerTimeoutDivisor = 4;

constexpr Duration kMinWideningDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxWideningDelay = std::chrono::milliseconds(20);
constexpr int kSmoothingDivisor = 16;
constexpr std::chrono::milliseconds kStreamCleanupInterval{200};

// What the requests share. Except for the engine, use it on the loop's thread.
struct ScanService {
  EventLoop& loop;
  ReplicaHost& host;
  ScanEngine& engine;
  PassageService& passages;
  absl::flat_hash_map<uint64_t, std::weak_ptr<ScanReplyStream>> reply_streams;  // By scan ID.
  Duration mean_fence_duration{};

  // Returns how long a fence waits for its first peers before it asks the others.
  Duration get_widening_delay() const {
    return std::clamp(2 * mean_fence_duration, kMinWideningDelay, kMaxWideningDelay);
  }
  void record_fence(Duration duration) {
    mean_fence_duration += (std::min(duration, kMaxWideningDelay) - mean_fence_duration) / kSmoothingDivisor;
  }
};

// One request. It lives on the loop's thread until its fences have ended.
//
// If all its replicas have applied their logs, the scan starts at once, and the fences only have to confirm
// it. Otherwise, or if they do not, the scan follows the fences.
class ScanOperation : public std::enable_shared_from_this<ScanOperation> {
 public:
  ScanOperation(ScanService& service, const proto::ScanRequest& request,
                std::shared_ptr<const ScanContext> context)
      : service_(service), space_{request.space()}, context_(std::move(context)) {
    shards_.reserve(request.shards_size());
    for (const uint32_t shard : request.shards()) {
      shards_.push_back({{.shard = ShardId{shard}}});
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
  struct ShardScan : LeasedShard {
    ReplicaDriver* driver = nullptr;  // Valid in start(), and in the callback of its fence.
    std::optional<Epoch> caught_up_epoch;
    bool is_fenced = false;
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
    early_scan_ = start_scan();
    is_early_scan_valid_ = true;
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

  Duration get_straggler_timeout() const {
    return (context_->deadline - start_time_) / kStragglerTimeoutDivisor;
  }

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
      early_scan_->confirm();
    } else {
      start_scan()->confirm();
    }
  }

  std::shared_ptr<ScanAttempt> start_scan() const {
    return ScanAttempt::start(context_, {shards_.begin(), shards_.end()}, 0, context_->queries.size());
  }

  ScanService& service_;
  const SpaceId space_;
  const TimePoint start_time_ = Clock::now();
  const std::shared_ptr<const ScanContext> context_;
  std::vector<ShardScan> shards_;
  std::shared_ptr<ScanAttempt> early_scan_;
  size_t unfenced_count_ = 0;
  size_t awaited_count_ = 0;  // The unfenced shards that were not stalled when the request arrived.
  bool has_lease_ = false;
  bool has_straggler_timeout_expired_ = false;
  bool have_fences_ended_ = false;
  bool is_early_scan_valid_ = false;
};

void handle_scan(ScanService& service, const proto::ScanRequest& request, const ReplyStream& stream) {
  Result<std::vector<IndexQuery>> queries = decode_scan_queries(request);
  if (!queries || queries->empty()) {
    stream.finish(queries.map([](const auto&) { return std::string(); }));
    return;
  }
  const auto replies = std::make_shared<ScanReplyStream>(service.loop, service.passages,
                                                         service.host.get_shard_count(), request, stream);
  service.reply_streams[request.scan_id()] = replies;
  for (size_t index = 0; index < queries->size(); ++index) {
    (*queries)[index].is_cancelled = replies->get_cancellation(index);
  }
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(request.timeout_ms());
  auto context = std::make_shared<const ScanContext>(
      ScanContext{service.engine, std::move(*queries), deadline, replies});
  std::make_shared<ScanOperation>(service, request, std::move(context))->start();
}

}  // namespace

void register_scan_methods(RpcServer& server, EventLoop& loop, ReplicaHost& host, ScanEngine& engine,
                           PassageService& passages) {
  const auto service = std::make_shared<ScanService>(ScanService{loop, host, engine, passages});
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
