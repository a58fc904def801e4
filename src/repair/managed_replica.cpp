#include "repair/managed_replica.h"

#include <algorithm>

#include "repair/backfill/space_plan.h"
#include "repair/restore/vector_restore.h"
#include "replica/vectors/digest_check.h"

namespace driftless {
namespace {

tl::unexpected<Error> make_closed_error(ShardId shard) {
  return make_error(ErrorCode::kUnavailable, "the replica of shard {} is closed", to_underlying(shard));
}

// Sends the reply to a fault once every space has reported.
class FaultReply {
 public:
  explicit FaultReply(Responder<proto::FaultResponse> respond) : respond_(std::move(respond)) {}
  ~FaultReply() { respond_(response_); }

  void add(const Result<uint64_t>& reembedded_count) {
    const MutexLock lock(mutex_);
    if (!reembedded_count) {
      response_ = tl::unexpected(reembedded_count.error());
    } else if (response_) {
      response_->set_reembedded_count(response_->reembedded_count() + *reembedded_count);
    }
  }

 private:
  Responder<proto::FaultResponse> respond_;
  Mutex mutex_;
  Result<proto::FaultResponse> response_ GUARDED_BY(mutex_);
};

}  // namespace

void ManagedReplica::apply(std::span<const AppliedEntry> entries) {
  source_comparison_.apply(entries);
  VectorReplica::apply(entries);
}

void ManagedReplica::close() {
  VectorReplica::close();
  source_comparison_.close();
  refresh_tasks();
}

bool ManagedReplica::run_work_step(const proto::SpaceSettings& settings, MaintenanceScope scope) {
  const Activity activity(*this);
  if (!activity) {
    return false;
  }
  bool has_worked = false;
  if (scope != MaintenanceScope::kHeavy) {
    propose_space_change(settings);
  }
  // A drifted replica restores no vector before its embedder is reinstalled.
  const bool is_repair_held = Clock::now() < repair_hold_end_time_.load();
  bool has_heavy_work = false;
  for (const auto& space : refresh_tasks()) {
    const bool is_heavy = is_restore_heavy(*space->vectors, SpaceId{settings.active().space()});
    has_heavy_work |= is_heavy || space->vectors->has_heavy_index_job();
    if (scope != MaintenanceScope::kAll && is_heavy != (scope == MaintenanceScope::kHeavy)) {
      has_worked |= !is_heavy && space->vectors->run_index_maintenance(scope);
      continue;
    }
    const bool is_paused = space->vectors->get_space() == SpaceId{settings.target().space()} &&
                           !get_context().node.has_room_for_upgrade();
    has_worked |= space->vectors->run_diagnosis_step() || run_rewrite_step(*space) ||
                  (!is_repair_held && space->vectors->run_reinstall_step()) ||
                  (!is_paused && (run_restore_step(*space->vectors, source_comparison_, space->donors) ||
                                  space->backfill.run_step(space->vectors)));
    has_worked |= space->vectors->run_index_maintenance(is_heavy ? MaintenanceScope::kAll : scope);
  }
  has_heavy_work_ = has_heavy_work;
  return has_worked;
}

// Searches in formats 1 and 2 share a continuous pass, which would leave no idle time for heavy work.
bool ManagedReplica::is_restore_heavy(const SpaceVectors& vectors, SpaceId active_space) const {
  constexpr uint64_t kMinPassageCount = 250'000;
  if (vectors.is_reported_verified() || get_context().store->get_state().passage_count() < kMinPassageCount) {
    return false;
  }
  const ModelBundlePointer model = get_context().node.drift.find_model(active_space);
  return model && model->get_scorer()->find_cell_axes() != nullptr;
}

bool ManagedReplica::run_tree_build_step() {
  const Activity activity(*this);
  return activity && source_comparison_.run_build_step();
}

bool ManagedReplica::run_scrub_step() {
  const Activity activity(*this);
  const auto run_scrubber = [](const auto& space) { return space->scrubber.run_step(*space->vectors); };
  return activity &&
         (source_comparison_.run_comparison_step() || std::ranges::any_of(refresh_tasks(), run_scrubber));
}

bool ManagedReplica::run_text_repair_step() {
  const Activity activity(*this);
  return activity && text_repair_.run_step(text_scrubber_.has_finished_pass());
}

bool ManagedReplica::run_text_scrub_step() {
  const Activity activity(*this);
  return activity && text_scrubber_.run_step();
}

void ManagedReplica::inject_fault(const ReplicaFault& fault, Responder<proto::FaultResponse> respond) {
  const auto reply = std::make_shared<FaultReply>(std::move(respond));
  const Activity activity(*this);
  const auto spaces = refresh_tasks();
  if (!activity || spaces.empty()) {
    reply->add(make_closed_error(get_context().shard));
    return;
  }
  if (fault.repair_hold) {
    repair_hold_end_time_ = Clock::now() + *fault.repair_hold;
  }
  for (const auto& space : fault.embedder_fault ? spaces : TaskList()) {
    const auto embedder = inject_embedder_fault(*space->vectors, *fault.embedder_fault);
    if (!embedder) {
      // A space whose model is still being loaded has no live embedder to change.
      if (embedder.error().code != ErrorCode::kUnavailable || spaces.size() == 1) {
        reply->add(tl::unexpected(embedder.error()));
      }
    } else if (fault.stored_fraction > 0) {
      auto rewrite =
          std::make_shared<VectorRewrite>(*embedder, fault, get_context().store->get_state().last_version(),
                                          [reply](const Result<uint64_t>& count) { reply->add(count); });
      const MutexLock lock(space->mutex);
      space->rewrites.push_back(std::move(rewrite));
    }
  }
  get_context().node.wake_workers();
}

Result<proto::VectorCheckResponse> ManagedReplica::check_vectors(const proto::VectorCheckRequest& request) {
  const Activity activity(*this);
  const auto vectors = find_vectors(SpaceId{request.space()});
  if (!activity || !vectors) {
    return make_closed_error(get_context().shard);
  }
  return check_suspect_vectors(*vectors, request);
}

Result<proto::VectorCopyResponse> ManagedReplica::read_vectors(const proto::VectorCopyRequest& request) {
  const Activity activity(*this);
  const auto vectors = find_vectors(SpaceId{request.space()});
  if (!activity || !vectors) {
    return make_closed_error(get_context().shard);
  }
  return read_donor_vectors(*vectors, request);
}

bool ManagedReplica::is_reported_verified(SpaceId space) const {
  const auto vectors = find_vectors(space);
  return vectors && vectors->is_reported_verified();
}

size_t ManagedReplica::count_rows_awaiting_layout(SpaceId space) const {
  const auto vectors = find_vectors(space);
  return vectors ? vectors->count_rows_awaiting_layout() : 0;
}

ManagedReplica::TaskList ManagedReplica::refresh_tasks() {
  TaskList previous_tasks;  // Destroyed after the lock is released.
  const MutexLock lock(tasks_mutex_);
  previous_tasks.swap(tasks_);
  for (const auto& vectors : list_spaces()) {
    const auto entry = std::ranges::find(previous_tasks, vectors, &SpaceTasks::vectors);
    tasks_.push_back(entry != previous_tasks.end()
                         ? *entry
                         : std::make_shared<SpaceTasks>(vectors, get_context().node.scrub_period));
  }
  return tasks_;
}

void ManagedReplica::propose_space_change(const proto::SpaceSettings& settings) {
  TimePoint proposal_time = *next_proposal_time_;
  if (!get_context().is_primary() || Clock::now() < proposal_time) {
    return;
  }
  auto record = plan_space_change(*get_context().store->share_state(), settings,
                                  [&](SpaceId space) { return get_context().node.drift.is_ready(space); });
  if (record && next_proposal_time_->compare_exchange_strong(proposal_time, TimePoint::max())) {
    get_context().hooks.propose(std::move(*record), [next_time = next_proposal_time_](const Status& status) {
      *next_time = Clock::now() + (status ? Duration::zero() : RepairTracker::kRetryDelay);
    });
  }
}

bool ManagedReplica::run_rewrite_step(SpaceTasks& space) {
  MutexLock lock(space.mutex);
  if (space.rewrites.empty()) {
    return false;
  }
  const std::shared_ptr<VectorRewrite> rewrite = space.rewrites.front();
  lock.unlock();
  if (!rewrite->run_step(*space.vectors)) {
    lock.lock();
    std::erase(space.rewrites, rewrite);
    lock.unlock();
  }
  return true;
}

}  // namespace driftless
