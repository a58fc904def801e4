#include "repair/managed_replica.h"

#include <algorithm>

#include "repair/backfill/space_plan.h"
#include "repair/restore/vector_restore.h"
#include "replica/vectors/digest_check.h"

namespace driftless {
namespace {

// Layouts make scans several times faster, so they are worth more of the budget than other work. At the full
// charge, the slow scans hold the budget at its floor, which in turn delays the layouts.
constexpr double kMaintenanceChargedShare = 0.25;
// Longer than the time for which an index postpones its layouts after a load.
constexpr Duration kWarmUpIdleTime = std::chrono::seconds(2);
constexpr Duration kMaxWarmUpTime = std::chrono::minutes(2);

tl::unexpected<Error> make_closed_error(ShardId shard) {
  return make_error(ErrorCode::kUnavailable, "the replica of shard {} is closed", to_underlying(shard));
}

// Sends the reply to a fault once every space has reported.
class FaultReply {
 public:
  explicit FaultReply(Responder<proto::FaultResponse> respond) : respond_(std::move(respond)) {}
  ~FaultReply() { respond_(response_); }

  void add(const Result<uint64_t>& reembedded_count) {
    const std::lock_guard lock(mutex_);
    if (!reembedded_count) {
      response_ = tl::unexpected(reembedded_count.error());
    } else if (response_) {
      response_->set_reembedded_count(response_->reembedded_count() + *reembedded_count);
    }
  }

 private:
  Responder<proto::FaultResponse> respond_;
  std::mutex mutex_;
  Result<proto::FaultResponse> response_;
};

}  // namespace

// Holds off close(). Converts to false if the replica is already closed.
class ManagedReplica::Activity {
 public:
  explicit Activity(ManagedReplica& replica) : replica_(replica) {
    const std::lock_guard lock(replica_.mutex_);
    is_open_ = !replica_.is_closed_;
    ++replica_.activity_count_;
  }
  Activity(const Activity&) = delete;
  Activity& operator=(const Activity&) = delete;

  ~Activity() {
    const std::lock_guard lock(replica_.mutex_);
    if (--replica_.activity_count_ == 0 && replica_.is_closed_) {
      replica_.idle_condition_.notify_all();
    }
  }

  explicit operator bool() const { return is_open_; }

 private:
  ManagedReplica& replica_;
  bool is_open_;
};

ManagedReplica::ManagedReplica(NodeContext& node, std::shared_ptr<ShardStore> store, VectorReplicaHooks hooks)
    : context_(std::make_shared<ReplicaContext>(node, std::move(store), std::move(hooks))) {
  const proto::ShardState state = context_->store->get_state();
  for (const proto::SpaceState& space_state : state.open_spaces()) {
    open_space(space_state, state.applied_position(), state.last_version());
  }
}

void ManagedReplica::set_role(ReplicaRole role) {
  const bool has_new_work =
      (role.is_primary && !context_->is_primary()) || (role.may_repair && !context_->may_repair());
  context_->set_role(std::move(role));
  if (has_new_work) {
    context_->node.wake_workers();
  }
}

Status ManagedReplica::check_digests(const proto::WriteBatch& batch) {
  const auto spaces = list_spaces();
  if (spaces.empty()) {
    return make_error(ErrorCode::kSpaceMismatch, "shard {} has no open space yet",
                      to_underlying(context_->shard));
  }
  for (const auto& space : spaces) {
    const SpaceId space_id = space->vectors->get_space();
    const int space_index =
        std::ranges::find(batch.spaces(), to_underlying(space_id)) - batch.spaces().begin();
    std::vector<std::string_view> texts;
    std::vector<uint64_t> digests;
    for (const proto::Mutation& mutation : batch.mutations()) {
      if (mutation.is_delete()) {
        continue;
      }
      if (space_index >= std::min(batch.spaces_size(), mutation.code_digests_size())) {
        return make_error(ErrorCode::kSpaceMismatch, "the write has no digest for open space {} of shard {}",
                          format_space_id(space_id), to_underlying(context_->shard));
      }
      texts.push_back(mutation.text());
      digests.push_back(mutation.code_digests(space_index));
    }
    if (!texts.empty()) {
      DRIFTLESS_RETURN_IF_ERROR(verify_digests(*space->vectors, texts, digests));
    }
  }
  return {};
}

void ManagedReplica::apply(std::span<const AppliedEntry> entries) {
  const Activity activity(*this);
  if (!activity) {
    return;
  }
  source_comparison_.apply(entries);
  std::vector<const PassageChange*> changes;
  for (const AppliedEntry& entry : entries) {
    for (const PassageChange& change : entry.changes) {
      changes.push_back(&change);
    }
    if (!entry.opened_space && !entry.retired_space && &entry != &entries.back()) {
      continue;
    }
    const auto spaces = list_spaces();  // Also keeps a retired space from being destroyed under the lock.
    for (const auto& space : spaces) {
      space->vectors->apply(changes, entry.position);
    }
    changes.clear();
    if (entry.opened_space) {
      open_space(*entry.opened_space, entry.position, entry.opened_space->opened_after_version());
    }
    if (entry.retired_space) {
      const std::lock_guard lock(mutex_);
      std::erase_if(spaces_,
                    [&](const auto& space) { return space->vectors->get_space() == entry.retired_space; });
    }
    if (entry.opened_space || entry.retired_space) {
      context_->node.notify_change();
      context_->node.wake_workers();
    }
  }
}

tl::expected<ScanLease, proto::ExclusionReason> ManagedReplica::acquire_lease(SpaceId space) const {
  const auto vectors = find_vectors(space);
  return vectors ? vectors->acquire_lease() : tl::unexpected(proto::EXCLUSION_UNVERIFIED);
}

bool ManagedReplica::is_lease_valid(const ScanLease& lease) const {
  // Retiring a space leaves the snapshots that were taken before it right.
  const auto vectors = find_vectors(lease.snapshot->get_space());
  return !vectors || vectors->is_lease_valid(lease);
}

proto::VectorReport ManagedReplica::get_report() const {
  proto::VectorReport report;
  for (const auto& space : list_spaces()) {
    space->vectors->add_to_report(report);
    proto::SpaceReport& space_report = *report.mutable_spaces()->rbegin();
    const std::lock_guard lock(mutex_);
    if (space->is_warming_up && space_report.state() == proto::REPLICA_VERIFIED) {
      space_report.set_state(proto::REPLICA_UNVERIFIED);
    }
  }
  return report;
}

void ManagedReplica::close() {
  std::vector<std::shared_ptr<OpenSpace>> spaces;  // Destroyed after the lock is released.
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  idle_condition_.wait(lock, [this] { return activity_count_ == 0; });
  spaces.swap(spaces_);
  source_comparison_.close();
  context_->store.reset();
  context_->hooks = {};
}

bool ManagedReplica::run_work_step(const proto::SpaceSettings& settings) {
  const Activity activity(*this);
  if (!activity) {
    return false;
  }
  propose_space_change(settings);
  bool has_worked = false;
  for (const auto& space : list_spaces()) {
    // Index layouts are built last, because a space that lacks vectors is not searched.
    const bool is_busy = run_rewrite_step(*space) || space->vectors->run_embedder_step() ||
                         run_restore_step(*space->vectors, space->copier) ||
                         space->backfill.run_step(space->vectors) || run_maintenance_step(*space);
    update_warm_up(*space, SpaceId{settings.active().space()}, is_busy);
    has_worked |= is_busy;
  }
  return has_worked || source_comparison_.run_build_step();
}

bool ManagedReplica::run_scrub_step() {
  const Activity activity(*this);
  const auto run_scrubber = [](const auto& space) { return space->scrubber.run_step(*space->vectors); };
  return activity &&
         (source_comparison_.run_comparison_step() || std::ranges::any_of(list_spaces(), run_scrubber));
}

bool ManagedReplica::run_text_scrub_step() {
  const Activity activity(*this);
  return activity && text_scrubber_.run_step();
}

void ManagedReplica::inject_fault(const ReplicaFault& fault, Responder<proto::FaultResponse> respond) {
  const auto reply = std::make_shared<FaultReply>(std::move(respond));
  const Activity activity(*this);
  const auto spaces = list_spaces();
  if (!activity || spaces.empty()) {
    reply->add(make_closed_error(context_->shard));
    return;
  }
  for (const auto& space : spaces) {
    const auto embedder = inject_embedder_fault(*space->vectors, fault.embedder_fault);
    if (!embedder) {
      // A space whose model is still being loaded has no live embedder to change.
      if (embedder.error().code != ErrorCode::kUnavailable || spaces.size() == 1) {
        reply->add(tl::unexpected(embedder.error()));
      }
    } else if (fault.stored_fraction > 0) {
      auto rewrite =
          std::make_shared<VectorRewrite>(*embedder, fault, context_->store->get_state().last_version(),
                                          [reply](const Result<uint64_t>& count) { reply->add(count); });
      const std::lock_guard lock(mutex_);
      space->rewrites.push_back(std::move(rewrite));
    }
  }
  context_->node.wake_workers();
}

Result<proto::VectorCheckResponse> ManagedReplica::check_vectors(const proto::VectorCheckRequest& request) {
  const Activity activity(*this);
  const auto vectors = find_vectors(SpaceId{request.space()});
  if (!activity || !vectors) {
    return make_closed_error(context_->shard);
  }
  return check_suspect_vectors(*vectors, request);
}

Result<proto::VectorCopyResponse> ManagedReplica::read_vectors(const proto::VectorCopyRequest& request) {
  const Activity activity(*this);
  const auto vectors = find_vectors(SpaceId{request.space()});
  if (!activity || !vectors) {
    return make_closed_error(context_->shard);
  }
  return read_donor_vectors(*vectors, request);
}

Result<proto::StoredPassage> ManagedReplica::read_text(const proto::TextCopyRequest& request) {
  const Activity activity(*this);
  if (!activity) {
    return make_closed_error(context_->shard);
  }
  auto passage = context_->store->fetch_passage(request.version());
  DRIFTLESS_RETURN_IF_ERROR(passage);
  if (!*passage) {
    return make_error(ErrorCode::kNotFound, "shard {} has no version {}", request.shard(), request.version());
  }
  return std::move(**passage);
}

void ManagedReplica::open_space(const proto::SpaceState& state, uint64_t applied_position,
                                Version last_version) {
  auto space = std::make_shared<OpenSpace>(
      std::make_shared<SpaceVectors>(context_, state, applied_position, last_version),
      context_->node.scrub_period);
  space->is_warming_up = last_version > 0 && !list_spaces().empty();
  const std::lock_guard lock(mutex_);
  spaces_.push_back(std::move(space));
}

std::vector<std::shared_ptr<ManagedReplica::OpenSpace>> ManagedReplica::list_spaces() const {
  const std::lock_guard lock(mutex_);
  return spaces_;
}

std::shared_ptr<SpaceVectors> ManagedReplica::find_vectors(SpaceId space) const {
  const std::lock_guard lock(mutex_);
  const auto entry =
      std::ranges::find(spaces_, space, [](const auto& open) { return open->vectors->get_space(); });
  return entry == spaces_.end() ? nullptr : (*entry)->vectors;
}

void ManagedReplica::propose_space_change(const proto::SpaceSettings& settings) {
  TimePoint proposal_time = *next_proposal_time_;
  if (!context_->is_primary() || Clock::now() < proposal_time) {
    return;
  }
  auto record = plan_space_change(context_->store->get_state(), settings,
                                  [&](SpaceId space) { return context_->node.drift.is_ready(space); });
  if (record && next_proposal_time_->compare_exchange_strong(proposal_time, TimePoint::max())) {
    context_->hooks.propose(std::move(*record), [next_time = next_proposal_time_](const Status& status) {
      *next_time = Clock::now() + (status ? Duration::zero() : RepairTracker::kRetryDelay);
    });
  }
}

bool ManagedReplica::run_maintenance_step(OpenSpace& space) {
  if (!space.vectors->run_index_maintenance()) {
    return false;
  }
  context_->node.budget.pace(kMaintenanceChargedShare);
  return true;
}

void ManagedReplica::update_warm_up(OpenSpace& space, SpaceId active_space, bool is_busy) {
  std::unique_lock lock(mutex_);
  if (!space.is_warming_up) {
    return;
  }
  lock.unlock();
  // The lease keeps the index from deferring the layouts that the warm-up waits for.
  const bool is_verified = space.vectors->acquire_lease().has_value();
  const TimePoint now = Clock::now();
  lock.lock();
  if (!is_verified) {
    space.last_unverified_time = now;
  }
  if (!is_verified || is_busy) {
    space.last_busy_time = now;
  }
  if (space.vectors->get_space() == active_space || now > space.last_busy_time + kWarmUpIdleTime ||
      now > space.last_unverified_time + kMaxWarmUpTime) {
    space.is_warming_up = false;
    lock.unlock();
    context_->node.notify_change();
  }
}

bool ManagedReplica::run_rewrite_step(OpenSpace& space) {
  std::unique_lock lock(mutex_);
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
