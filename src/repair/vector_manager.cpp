#include "repair/vector_manager.h"

#include <absl/cleanup/cleanup.h>
#include <condition_variable>
#include <map>
#include <thread>

#include "common/concurrency/idle_class.h"
#include "common/concurrency/mutex.h"
#include "common/concurrency/pacer.h"
#include "common/concurrency/thread_pool.h"
#include "common/concurrency/wake_signal.h"
#include "common/metrics.h"
#include "repair/managed_replica.h"

namespace driftless {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// One step per interval limits the scrub to about 10,000 vectors and 1,300 texts a second on a node.
constexpr Duration kScrubStepInterval = std::chrono::milliseconds(50);
// The interval is also at least this many times a step's processor time. Checking a format 3 vector looks up
// each of its postings, and would otherwise take a third of a core.
constexpr int kScrubIntervalFactor = 10;
// The poller takes heavy work if its workers finish no step for this long.
constexpr Duration kMaxHeavyStepGap = std::chrono::milliseconds(100);
constexpr Duration kMetricsInterval = std::chrono::milliseconds(500);
constexpr size_t kTextRepairThreadCount = 2;
constexpr size_t kMaxQueuedRequestCount = 1024;

}  // namespace

class VectorManager::State {
 public:
  State(DriftService& drift, ScanEngine& engine, VectorManagerOptions options)
      : options_(std::move(options)),
        rpc_(loop_, options_.credentials),
        node_{drift,
              rpc_,
              flush_pool_,
              options_.thread_count,
              options_.scrub_period,
              options_.repair_delay,
              options_.may_copy_vectors,
              [this] {
                if (options_.on_change) {
                  options_.on_change();
                }
              },
              [this] { wake_workers(); },
              [&engine] { return engine.get_queueing_delay(); },
              options_.has_room_for_upgrade} {
    absl::Cleanup stop_on_failure = [this] { stop(); };
    loop_.post_periodically(kMetricsInterval, [this] { update_layout_gauge(); });
    workers_.emplace_back([this] { run_worker(MaintenanceScope::kAll); });
    for (size_t index = 0; index < options_.thread_count; ++index) {
      workers_.emplace_back([this] { run_worker(MaintenanceScope::kLight); });
      workers_.emplace_back([this] { run_worker(MaintenanceScope::kHeavy); });
    }
    for (size_t index = 0; index < kTextRepairThreadCount; ++index) {
      workers_.emplace_back([this] { run_text_repair_worker(); });
    }
    std::move(stop_on_failure).Cancel();
  }

  // Runs handle on a request thread, with the replica that the request names.
  template <typename Request, typename Response>
  void register_method(RpcServer& server,
                       std::function<void(ManagedReplica&, const Request&, Responder<Response>)> handle) {
    server.register_method<Request, Response>([this, handle](Request request, Responder<Response> respond) {
      auto replica = find_replica(ShardId{request.shard()});
      if (!replica) {
        respond(make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", request.shard()));
      } else if (request_pool_.get_queue_length() >= kMaxQueuedRequestCount) {
        respond(make_error(ErrorCode::kOverloaded, "{} requests are already queued", kMaxQueuedRequestCount));
      } else {
        request_pool_.submit(
            [handle, replica = std::move(replica), request = std::move(request),
             respond = std::move(respond)]() mutable { handle(*replica, request, std::move(respond)); });
      }
    });
  }

  void set_spaces(const proto::SpaceSettings& settings) {
    node_.drift.set_spaces(settings);
    const MutexLock lock(mutex_);
    settings_ = std::make_shared<const proto::SpaceSettings>(settings);
  }

  std::shared_ptr<VectorReplica> open_replica(std::shared_ptr<ShardStore> store, VectorReplicaHooks hooks) {
    const ShardId shard = store->get_shard();
    auto replica = std::make_shared<ManagedReplica>(node_, std::move(store), std::move(hooks));
    {
      const MutexLock lock(mutex_);
      replicas_[shard] = replica;
    }
    wake_workers();
    return replica;
  }

  VectorCache& get_vector_cache() { return node_.vector_cache; }
  LayoutMemoryState get_layout_memory_state() { return node_.layout_registry.get_memory_state(); }
  TimePoint get_last_heavy_work_time() const { return last_heavy_step_time_; }

  void start_deferred_merges() {
    const SpaceId space = get_active_space();
    for (const auto& replica : list_replicas()) {
      if (replica->acquire_snapshot(space)) {  // The replicas share their layouts.
        return;
      }
    }
  }

  void stop() {
    {
      const MutexLock lock(mutex_);
      node_.is_stopping = true;
    }
    wake_workers();
    stop_condition_.notify_all();
    workers_.clear();
    request_pool_.stop();
    loop_.stop();
    for (const auto& replica : list_replicas()) {
      replica->close();
    }
  }

 private:
  void wake_workers() {
    light_signal_.wake_all();
    heavy_signal_.wake_all();
  }

  std::shared_ptr<const proto::SpaceSettings> get_settings() {
    const MutexLock lock(mutex_);
    return settings_;
  }

  std::shared_ptr<ManagedReplica> find_replica(ShardId shard) {
    const MutexLock lock(mutex_);
    const auto entry = replicas_.find(shard);
    return entry == replicas_.end() ? nullptr : entry->second.lock();
  }

  std::vector<std::shared_ptr<ManagedReplica>> list_replicas() {
    std::vector<std::shared_ptr<ManagedReplica>> replicas;
    const MutexLock lock(mutex_);
    for (const auto& [shard, weak_replica] : replicas_) {
      if (auto replica = weak_replica.lock()) {
        replicas.push_back(std::move(replica));
      }
    }
    return replicas;
  }

  SpaceId get_active_space() {
    const MutexLock lock(mutex_);
    return SpaceId{settings_->active().space()};
  }

  void update_layout_gauge() {
    const SpaceId active_space = get_active_space();
    size_t row_count = 0;
    for (const auto& replica : list_replicas()) {
      row_count += replica->count_rows_awaiting_layout(active_space);
    }
    get_gauge("rows_awaiting_layout", "Searchable rows whose layouts are due or being built.")
        .Set(static_cast<double>(row_count));
  }

  // Only the poller looks for work that has become due with time. It wakes the others when it finds some.
  void run_worker(MaintenanceScope scope) {
    const bool is_poller = scope == MaintenanceScope::kAll;
    set_thread_name(scope == MaintenanceScope::kHeavy ? "repair-idle" : "repair");
    if (options_.is_throttled) {
      set_idle_priority();
    }
    WakeSignal& signal = scope == MaintenanceScope::kHeavy ? heavy_signal_ : light_signal_;
    for (uint32_t seen_count = signal.get_count(); !node_.is_stopping; seen_count = signal.get_count()) {
      if (scope == MaintenanceScope::kHeavy && !are_idle_workers_enabled_) {
        are_idle_workers_enabled_.wait(false);
      } else if (!run_steps(*get_settings(), scope)) {
        signal.wait_for(seen_count, is_poller ? kPollInterval : 10 * kPollInterval);
      }
    }
    if (is_poller) {
      enable_idle_workers(true);  // So that they see node_.is_stopping.
    }
  }

  // A pack can take minutes on a slow link, so these steps have threads that no vector waits for.
  void run_text_repair_worker() {
    set_thread_name("text-repair");
    if (options_.is_throttled) {
      set_background_priority();
    }
    while (!node_.is_stopping) {
      bool has_worked = false;
      for (const auto& replica : list_replicas()) {
        if (replica->run_text_repair_step()) {
          has_worked = true;
          wake_workers();  // A vector may have waited for its text.
        }
      }
      if (MutexLock lock(mutex_); !has_worked) {
        stop_condition_.wait_for(lock, 2 * kPollInterval, [this] { return node_.is_stopping.load(); });
      }
    }
  }

  void enable_idle_workers(bool is_enabled) {
    if (are_idle_workers_enabled_.exchange(is_enabled) != is_enabled) {
      are_idle_workers_enabled_.notify_all();
    }
  }

  // Replicas that searches lack come first, one at a time and in the order of their shards, so that the first
  // returns early and its peers work on the same one. The poller gives every replica a step, so none starves.
  // Returns false if there was no work.
  bool run_steps(const proto::SpaceSettings& settings, MaintenanceScope scope) {
    const bool is_poller = scope == MaintenanceScope::kAll;
    auto replicas = list_replicas();
    if (scope == MaintenanceScope::kHeavy) {
      std::erase_if(replicas, [](const auto& replica) { return !replica->has_heavy_work(); });
    }
    if (is_poller && Clock::now() < last_heavy_step_time_.load() + kMaxHeavyStepGap) {
      scope = MaintenanceScope::kLight;
    }
    const auto finish_step = [&](bool has_worked, WorkPriority priority) {
      if (has_worked && scope == MaintenanceScope::kHeavy) {
        last_heavy_step_time_ = Clock::now();
        heavy_signal_.wake_all();
      } else if (has_worked) {
        wake_workers();
      }
      if (has_worked) {
        pace_thread(priority);  // Not within the step, which may hold the locks of a replica.
      }
      return has_worked;
    };
    const SpaceId active_space{settings.active().space()};
    const auto run_urgent_step = [&](const auto& replica) {
      return !replica->is_reported_verified(active_space) && replica->run_work_step(settings, scope);
    };
    if (!is_poller && finish_step(std::ranges::any_of(replicas, run_urgent_step), WorkPriority::kRepair)) {
      return true;
    }
    bool has_worked = false;
    for (const auto& replica : replicas) {
      const WorkPriority priority = !replica->is_reported_verified(active_space) ? WorkPriority::kRepair
                                    : settings.has_target()                      ? WorkPriority::kDeferrable
                                                                                 : WorkPriority::kUrgent;
      has_worked |= finish_step(replica->run_work_step(settings, scope), priority) ||
                    (is_poller && finish_step(replica->run_tree_build_step(), WorkPriority::kDeferrable));
    }
    if (is_poller) {
      enable_idle_workers(std::ranges::any_of(replicas, &ManagedReplica::has_heavy_work));
      run_scrub_step(replicas);
    }
    return has_worked;
  }

  void run_scrub_step(std::span<const std::shared_ptr<ManagedReplica>> replicas) {
    if (Clock::now() < next_scrub_time_) {
      return;
    }
    const TimePoint start_time = Clock::now();
    const Duration start_cpu_time = get_thread_cpu_time();
    run_next_step(replicas, next_scrub_index_, &ManagedReplica::run_scrub_step);
    run_next_step(replicas, next_text_scrub_index_, &ManagedReplica::run_text_scrub_step);
    next_scrub_time_ = start_time + std::max(kScrubStepInterval,
                                             kScrubIntervalFactor * (get_thread_cpu_time() - start_cpu_time));
    pace_thread(WorkPriority::kUrgent);  // It finds the damage that searches would return.
  }

  // Runs step on the next replica, in rotation, that has work for it.
  void run_next_step(std::span<const std::shared_ptr<ManagedReplica>> replicas, size_t& next_index,
                     bool (ManagedReplica::*step)()) {
    for (size_t attempt = 0; attempt < replicas.size(); ++attempt) {
      if (std::invoke(step, *replicas[next_index++ % replicas.size()])) {
        return;
      }
    }
  }

  const VectorManagerOptions options_;
  EventLoop loop_{"repair-io"};
  RpcClient rpc_;
  ThreadPool flush_pool_{"flush", options_.thread_count};
  NodeContext node_;

  Mutex mutex_;
  std::condition_variable stop_condition_;
  std::shared_ptr<const proto::SpaceSettings> settings_ GUARDED_BY(mutex_) =
      std::make_shared<const proto::SpaceSettings>();
  std::map<ShardId, std::weak_ptr<ManagedReplica>> replicas_ GUARDED_BY(mutex_);

  WakeSignal light_signal_;  // Also for the poller.
  WakeSignal heavy_signal_;
  std::atomic<TimePoint> last_heavy_step_time_{};
  // The workers of MaintenanceScope::kHeavy run only while there is such work.
  std::atomic<bool> are_idle_workers_enabled_ = false;

  // Used by the poller only.
  TimePoint next_scrub_time_{};
  size_t next_scrub_index_ = 0;
  size_t next_text_scrub_index_ = 0;

  ThreadPool request_pool_{"repair-serve", 2};
  std::vector<std::jthread> workers_;
};

VectorManager::VectorManager(DriftService& drift, ScanEngine& engine, VectorManagerOptions options)
    : state_(std::make_unique<State>(drift, engine, std::move(options))) {}

VectorManager::~VectorManager() {
  stop();
}

void VectorManager::register_methods(RpcServer& server) {
  state_->register_method<proto::FaultRequest, proto::FaultResponse>(
      server, [](ManagedReplica& replica, const proto::FaultRequest& request,
                 Responder<proto::FaultResponse> respond) {
        if (const auto fault = parse_replica_fault(request.body())) {
          replica.inject_fault(*fault, std::move(respond));
        } else {
          respond(tl::unexpected(fault.error()));
        }
      });
  state_->register_method<proto::VectorCheckRequest, proto::VectorCheckResponse>(
      server, [](ManagedReplica& replica, const proto::VectorCheckRequest& request,
                 Responder<proto::VectorCheckResponse> respond) { respond(replica.check_vectors(request)); });
  state_->register_method<proto::SourceTreeRequest, proto::SourceTreeResponse>(
      server, [](ManagedReplica& replica, const proto::SourceTreeRequest& request,
                 Responder<proto::SourceTreeResponse> respond) {
        respond(replica.get_source_comparison().get_hashes(request));
      });
  state_->register_method<proto::VectorCopyRequest, proto::VectorCopyResponse>(
      server, [](ManagedReplica& replica, const proto::VectorCopyRequest& request,
                 Responder<proto::VectorCopyResponse> respond) { respond(replica.read_vectors(request)); });
}

void VectorManager::set_spaces(const proto::SpaceSettings& settings) {
  state_->set_spaces(settings);
}

std::shared_ptr<VectorReplica> VectorManager::open_replica(std::shared_ptr<ShardStore> store,
                                                           VectorReplicaHooks hooks) {
  return state_->open_replica(std::move(store), std::move(hooks));
}

VectorCache& VectorManager::get_vector_cache() {
  return state_->get_vector_cache();
}

LayoutMemoryState VectorManager::get_layout_memory_state() {
  return state_->get_layout_memory_state();
}

TimePoint VectorManager::get_last_heavy_work_time() const {
  return state_->get_last_heavy_work_time();
}

void VectorManager::start_deferred_merges() {
  state_->start_deferred_merges();
}

void VectorManager::stop() {
  state_->stop();
}

}  // namespace driftless
