#include "replica/scan/fenced_scan.h"

#include <array>

#include "common/concurrency/search_precedence.h"
#include "common/metrics.h"
#include "index/scan/filter_parser.h"
#include "replication/split_state.h"
#include "search/search_options.h"

namespace driftless {
namespace {

void count_queries(FenceReason reason, size_t query_count) {
  static const auto kCounters = [] {
    constexpr std::array kNames{"none",     "no_floor",     "old_epoch",     "pause",
                                "unstable", "global_entry", "large_entries", "conflict"};
    static_assert(kNames.size() == to_underlying(FenceReason::kConflict) + 1);
    std::array<prometheus::Counter*, kNames.size()> counters{};
    std::ranges::transform(kNames, counters.begin(), [](const char* name) {
      return &get_counter("node_query_fences_total",
                          "Scanned queries, by why one of their shards had a fence", {{"reason", name}});
    });
    return counters;
  }();
  kCounters[to_underlying(reason)]->Increment(static_cast<double>(query_count));
}

// Which queries of a ScanContext run, and where.
struct ScanScope {
  SpaceId space{};
  std::vector<ShardId> shards;
  size_t first_query_index = 0;
  size_t query_count = 0;
  LatencyObjective objective;
  Duration search_age{};
};

class FencedScan : public std::enable_shared_from_this<FencedScan> {
 public:
  FencedScan(FenceEnvironment& environment, ScanScope scope, std::shared_ptr<const ScanContext> context)
      : environment_(environment),
        scope_(std::move(scope)),
        context_(std::move(context)),
        // It grows with each retry, or a saturated cluster would pass a shard around until the deadline.
        fence_timeout_(std::clamp(2 * scope_.search_age, scope_.objective.get_silence_timeout(),
                                  scope_.objective.get_failure_timeout())) {
    shards_.reserve(scope_.shards.size());
    for (const ShardId shard : scope_.shards) {
      shards_.push_back({{.shard = shard}});
    }
  }

  // floors is parallel to the shards. Returns why the others need a fence.
  FenceReason skip_fences(std::span<const uint64_t> floors) {
    // Testing a candidate parses the filter once more.
    const bool has_long_filter =
        std::ranges::any_of(context_->queries, FilterParser::has_long_unparsed_filter) ||
        std::ranges::any_of(context_->member_queries, [](const auto& entry) {
          return std::ranges::any_of(entry.second, FilterParser::has_long_unparsed_filter);
        });
    FootprintCollector collector(environment_.footprints, scope_.space,
                                 has_long_filter ? 0
                                                 : FootprintCollector::compute_candidate_limit(
                                                       scope_.query_count, are_scan_threads_saturated()));
    const PauseId pause = environment_.host.find_unconfirmed_pause();
    FenceReason reason = FenceReason::kNone;
    for (size_t index = 0; index < shards_.size(); ++index) {
      reason = std::max(reason, skip_fence(shards_[index], Epoch{floors[index]}, pause,
                                           reason == FenceReason::kNone ? &collector : nullptr));
    }
    // The replies wait for a fence anyway, so testing any entries would only add work and repeat queries.
    if (reason != FenceReason::kNone) {
      for (FencedShard& shard : shards_) {
        if (shard.has_unstable_entries) {
          shard = {{.shard = shard.shard}};
        }
      }
      return reason;
    }
    std::vector<FootprintPointer> footprints = collector.take_footprints();
    const auto scanned =
        std::ranges::find_if(shards_, [](const auto& shard) { return shard.snapshot.has_value(); });
    if (!footprints.empty() && scanned != shards_.end()) {
      conflicts_ = std::make_shared<const ConflictCheck>(ConflictCheck{
          {scope_.space, scanned->snapshot->index->get_scorer(), environment_.embed, std::move(footprints)},
          std::bind_front(&FencedScan::repeat_query, std::ref(environment_), scope_, context_)});
    }
    return reason;
  }

  void start() {
    for (FencedShard& shard : shards_) {
      if (shard.needs_fence) {
        start_fence(shard);
      }
    }
    attempt_ = start_attempt();
    has_changed_snapshot_ = false;
    confirm_if_ready();
    schedule_timer(scope_.objective.get_step_timeout(), &FencedScan::broadcast_fences);
  }

 private:
  struct FencedShard : ScannedShard {
    bool needs_fence = true;
    bool has_unstable_entries = false;
    size_t pending_count = 0;  // Its fence, and the stability of what it scans.
  };

  static void repeat_query(FenceEnvironment& environment, ScanScope scope,
                           std::shared_ptr<const ScanContext> context, size_t query_index) {
    count_queries(FenceReason::kConflict, 1);
    scope.first_query_index = query_index;
    scope.query_count = 1;
    environment.loop.post([&environment, scope = std::move(scope), context = std::move(context)] {
      std::make_shared<FencedScan>(environment, scope, context)->start();
    });
  }

  // collector is null once another shard needs a fence.
  FenceReason skip_fence(FencedShard& shard, Epoch floor, PauseId pause, FootprintCollector* collector) {
    if (floor == Epoch{}) {
      return FenceReason::kNoFloor;
    }
    ReplicaDriver* driver = environment_.host.find_replica(shard.shard);
    const auto suffix = driver == nullptr ? tl::unexpected(FenceReason::kOldEpoch)
                                          : driver->get_unstable_suffix(floor, pause);
    if (!suffix) {
      return suffix.error();
    }
    if (!suffix->entries.empty()) {
      shard.has_unstable_entries = true;
      if (collector == nullptr) {
        return FenceReason::kNone;
      }
      if (const FenceReason reason = collector->add_entries(suffix->entries); reason != FenceReason::kNone) {
        return reason;
      }
    }
    read_snapshot(shard, *driver, suffix->base_position);
    if (shard.snapshot &&
        !suffix->permits_snapshot(shard.snapshot->complete_position, shard.snapshot->position)) {
      shard.snapshot = tl::unexpected(proto::EXCLUSION_UNREACHABLE);
      return FenceReason::kUnstable;
    }
    shard.needs_fence = false;
    return FenceReason::kNone;
  }

  void read_snapshot(FencedShard& shard, const ReplicaDriver& driver, LogPosition position) const {
    const ReplicaData& data = *driver.get_data();
    const std::shared_ptr<const proto::ShardState> state = data.store->share_state();
    shard.snapshot = has_unfinished_restore(*state)
                         ? tl::unexpected(proto::EXCLUSION_UNVERIFIED)
                         : data.vectors->acquire_snapshot(scope_.space, scope_.query_count, position);
    if (shard.snapshot) {
      // The snapshot can be newer than the visible position, and than `state`.
      const std::shared_ptr<const proto::ShardState> later_state =
          LogPosition{state->applied_position()} >= shard.snapshot->position ? state
                                                                             : data.store->share_state();
      shard.schema_version = later_state->schema_version();
      if (!check_split_permits_reads(*later_state)) {
        shard.snapshot = tl::unexpected(proto::EXCLUSION_UNVERIFIED);
      }
    }
  }

  void start_fence(FencedShard& shard) {
    ReplicaDriver* driver = environment_.host.find_replica(shard.shard);
    if (driver == nullptr) {
      return;
    }
    if (!driver->is_serving()) {
      shard.snapshot = tl::unexpected(proto::EXCLUSION_UNVERIFIED);
      return;
    }
    if (const Duration stall = driver->get_fence_stall_duration(start_time_); stall > fence_timeout_) {
      shard.snapshot =
          tl::unexpected(stall > scope_.objective.get_failure_timeout() ? proto::EXCLUSION_UNREACHABLE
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
    read_snapshot(shard, driver, driver.get_visible_position());
    if (shard.snapshot) {
      begin_wait(shard);
      driver.wait_until_stable(shard.snapshot->position, scope_.objective.get_step_timeout(),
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
      environment_.loop.post_after(start_time_ + age - Clock::now(), [weak_self = weak_from_this(), handler] {
        if (const auto self = weak_self.lock(); self && !self->is_confirmed_) {
          std::invoke(handler, *self);
        }
      });
    }
  }

  void broadcast_fences() {
    for (const FencedShard& shard : shards_) {
      if (ReplicaDriver* driver = environment_.host.find_replica(shard.shard);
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

  // A straggler is left out only for the sake of other fenced shards, so a slow network alone excludes
  // nothing.
  void confirm_if_ready() {
    const auto is_ready = [](const FencedShard& shard) {
      return shard.needs_fence && shard.snapshot && shard.pending_count == 0;
    };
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
    return ScanAttempt::start(context_, {shards_.begin(), shards_.end()}, scope_.first_query_index,
                              scope_.query_count, conflicts_);
  }

  FenceEnvironment& environment_;
  const ScanScope scope_;
  const TimePoint start_time_ = Clock::now();
  const std::shared_ptr<const ScanContext> context_;
  const Duration fence_timeout_;
  std::vector<FencedShard> shards_;
  std::shared_ptr<const ConflictCheck> conflicts_;
  std::shared_ptr<ScanAttempt> attempt_;  // Null until all fences have started.
  size_t pending_count_ = 0;
  bool has_changed_snapshot_ = false;  // Since the start of attempt_.
  bool may_abandon_stragglers_ = false;
  bool is_confirmed_ = false;
};

}  // namespace

void start_fenced_scan(FenceEnvironment& environment, const proto::ScanRequest& request,
                       std::shared_ptr<const ScanContext> context) {
  const size_t query_count = context->queries.size();
  ScanScope scope{.space = SpaceId{request.space()},
                  .shards = std::vector<ShardId>(request.shards_size()),
                  .query_count = query_count,
                  .search_age = std::chrono::microseconds(request.search_age_us())};
  std::ranges::transform(request.shards(), scope.shards.begin(),
                         [](uint32_t number) { return ShardId{number}; });
  if (request.objective_us() != 0) {
    scope.objective.latency = std::chrono::microseconds(request.objective_us());
  }
  const auto scan = std::make_shared<FencedScan>(environment, std::move(scope), std::move(context));
  const std::span floors(request.epoch_floors().data(), request.epoch_floors_size());
  count_queries(request.epoch_floors_size() == request.shards_size() ? scan->skip_fences(floors)
                                                                     : FenceReason::kNoFloor,
                query_count);
  scan->start();
}

}  // namespace driftless
