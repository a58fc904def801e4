#include "replica/scan/fenced_scan.h"

#include "search/search_options.h"

namespace driftless {
namespace {

class FencedScan : public std::enable_shared_from_this<FencedScan> {
 public:
  FencedScan(EventLoop& loop, ReplicaHost& host, const proto::ScanRequest& request,
             std::shared_ptr<const ScanContext> context)
      : loop_(loop), host_(host), space_{request.space()}, context_(std::move(context)) {
    if (request.objective_us() != 0) {
      objective_.latency = std::chrono::microseconds(request.objective_us());
    }
    // It grows with each retry, or a saturated cluster would pass a shard around until the deadline.
    fence_timeout_ = std::clamp<Duration>(2 * std::chrono::microseconds(request.search_age_us()),
                                          objective_.get_silence_timeout(), objective_.get_failure_timeout());
    shards_.reserve(request.shards_size());
    for (const uint32_t shard_number : request.shards()) {
      shards_.push_back({{.shard = ShardId{shard_number}}});
    }
  }

  void start() {
    std::ranges::for_each(shards_, std::bind_front(&FencedScan::start_fence, this));
    attempt_ = start_attempt();
    has_changed_snapshot_ = false;
    confirm_if_ready();
    schedule_timer(objective_.get_step_timeout(), &FencedScan::broadcast_fences);
  }

 private:
  struct FencedShard : ScannedShard {
    size_t pending_count = 0;  // Its fence, and the stability of what it scans.
  };

  void start_fence(FencedShard& shard) {
    ReplicaDriver* driver = host_.find_replica(shard.shard);
    if (driver == nullptr) {
      return;
    }
    if (!driver->is_serving()) {
      shard.snapshot = tl::unexpected(proto::EXCLUSION_UNVERIFIED);
      return;
    }
    if (const Duration stall = driver->get_fence_stall_duration(start_time_); stall > fence_timeout_) {
      shard.snapshot = tl::unexpected(stall > objective_.get_failure_timeout() ? proto::EXCLUSION_UNREACHABLE
                                                                               : proto::EXCLUSION_DELAYED);
      // The refusal sends the caller to another replica at once, and this fence detects the end of the stall.
      driver->fence_scan([](const Result<ValidState>& /*state*/) {});
      return;
    }
    acquire_snapshot(shard, *driver);
    if (shard.snapshot) {
      begin_wait(shard);
      driver->fence_scan([self = shared_from_this(), &shard, driver](const Result<ValidState>& state) {
        self->finish_fence(shard, *driver, state);
      });
    }
  }

  void acquire_snapshot(FencedShard& shard, ReplicaDriver& driver) {
    if (!driver.get_data()->check_restore_finished()) {
      shard.snapshot = tl::unexpected(proto::EXCLUSION_UNVERIFIED);
      return;
    }
    shard.snapshot = driver.get_data()->vectors->acquire_snapshot(space_, context_->queries.size(),
                                                                  driver.get_visible_position());
    if (shard.snapshot) {
      shard.schema_version = driver.get_data()->store->share_state()->schema_version();
      begin_wait(shard);
      driver.wait_until_stable(shard.snapshot->position, objective_.get_step_timeout(),
                               std::bind_front(&FencedScan::end_wait, shared_from_this(), std::ref(shard)));
    }
  }

  void finish_fence(FencedShard& shard, ReplicaDriver& driver, const Result<ValidState>& state) {
    if (!is_confirmed_ && state == ValidState::kCurrent) {
      has_changed_snapshot_ = true;
      acquire_snapshot(shard, driver);
    }
    end_wait(shard, state.map([](ValidState) {}));
  }

  void begin_wait(FencedShard& shard) {
    ++shard.pending_count;
    ++pending_count_;
  }

  void end_wait(FencedShard& shard, const Status& status) {
    if (is_confirmed_) {
      return;
    }
    --shard.pending_count;
    --pending_count_;
    if (!status) {
      shard.snapshot = tl::unexpected(get_exclusion_reason(status.error().code));
      has_changed_snapshot_ = true;
    }
    confirm_if_ready();
  }

  void schedule_timer(Duration age, void (FencedScan::*handler)()) {
    if (!is_confirmed_) {
      loop_.post_after(start_time_ + age - Clock::now(), [weak_self = weak_from_this(), handler] {
        if (const auto self = weak_self.lock(); self && !self->is_confirmed_) {
          std::invoke(handler, *self);
        }
      });
    }
  }

  void broadcast_fences() {
    for (const FencedShard& shard : shards_) {
      if (ReplicaDriver* driver = host_.find_replica(shard.shard);
          driver != nullptr && shard.pending_count != 0) {
        driver->broadcast_fences();
      }
    }
    schedule_timer(fence_timeout_, &FencedScan::abandon_stragglers);
  }

  void abandon_stragglers() {
    may_abandon_stragglers_ = true;
    confirm_if_ready();
  }

  // A straggler is left out only for the sake of other shards, so a slow network alone excludes nothing.
  void confirm_if_ready() {
    const auto is_ready = [](const FencedShard& shard) { return shard.snapshot && shard.pending_count == 0; };
    if (!attempt_ ||
        (pending_count_ != 0 && !(may_abandon_stragglers_ && std::ranges::any_of(shards_, is_ready)))) {
      return;
    }
    is_confirmed_ = true;
    for (FencedShard& shard : shards_) {
      if (shard.pending_count != 0) {
        shard.snapshot = tl::unexpected(proto::EXCLUSION_DELAYED);
        has_changed_snapshot_ = true;
      }
    }
    (has_changed_snapshot_ ? start_attempt() : attempt_)->confirm();
  }

  std::shared_ptr<ScanAttempt> start_attempt() const {
    return ScanAttempt::start(context_, {shards_.begin(), shards_.end()}, 0, context_->queries.size());
  }

  EventLoop& loop_;
  ReplicaHost& host_;
  const SpaceId space_;
  const TimePoint start_time_ = Clock::now();
  const std::shared_ptr<const ScanContext> context_;
  LatencyObjective objective_;
  Duration fence_timeout_{};
  std::vector<FencedShard> shards_;
  std::shared_ptr<ScanAttempt> attempt_;  // Null until all fences have started.
  size_t pending_count_ = 0;
  bool has_changed_snapshot_ = false;  // Since the start of attempt_.
  bool may_abandon_stragglers_ = false;
  bool is_confirmed_ = false;
};

}  // namespace

void start_fenced_scan(EventLoop& loop, ReplicaHost& host, const proto::ScanRequest& request,
                       std::shared_ptr<const ScanContext> context) {
  std::make_shared<FencedScan>(loop, host, request, std::move(context))->start();
}

}  // namespace driftless
