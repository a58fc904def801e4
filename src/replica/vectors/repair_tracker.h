// Decides the state of one replica in one space, and its next repair step. It does no I/O and reads no clock.
#pragma once

#include <optional>

#include "common/progress_estimator.h"
#include "common/types.h"
#include "proto/drift.pb.h"
#include "replica/vectors/version_set.h"
#include "replication/log_position.h"

namespace driftless {

// Invariant: every passage that is live at the applied position is either in the index with a code that
// matches its logged digest, or pending, or undigested, or was found to be superseded at a position that
// require_position has been given. Not thread-safe.
class RepairTracker {
 public:
  // Repair starts this long after the last evidence of drift. One cause usually damages several replicas;
  // in this time their probes run and the controller can order the repairs. It also bounds the work spent
  // on an embedder that drifts again at once.
  static constexpr Duration kRepairDelay = std::chrono::seconds(1);
  // The pause after a step that failed or had to wait for the log.
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
  // A repair of at most this many vectors needs no grant.
  static constexpr uint64_t kMaxUngrantedCount = 1024;

  // Every version up to last_version starts as pending.
  RepairTracker(LogPosition applied_position, Version last_version, Duration repair_delay = kRepairDelay);

  // The versions whose vector has to be loaded, copied or embedded.
  VersionSet& get_pending() { return pending_; }
  // The versions that have no logged digest in this space yet, which the primary backfills.
  VersionSet& get_undigested() { return undigested_; }

  // Moves a claimed pending version to the undigested ones, unless it has changed since the claim.
  void mark_undigested(Version version);
  // Takes ShardIndex::get_warm_up_progress().
  void set_warm_up_progress(double progress) { warm_up_progress_ = progress; }

  void set_applied_position(LogPosition position) { applied_position_ = position; }
  LogPosition get_applied_position() const { return applied_position_; }
  // A version was dropped because it is dead at `position`, so nothing may be served before that.
  void require_position(LogPosition position);

  // The model has been loaded and has passed its anchors.
  void set_model_ready() { is_model_ready_ = true; }
  bool is_model_ready() const { return is_model_ready_; }

  // The embedder or a vector failed a check. Repair starts over with the embedder.
  void record_drift(TimePoint now);
  // False from a drift until the reinstall.
  bool is_embedder_trusted() const { return phase_ == Phase::kHealthy || phase_ == Phase::kRepairing; }
  // Returns true, once, when the embedder is due to be reinstalled. Follow it by finish_reinstall, or
  // by record_drift if that fails.
  bool begin_reinstall(TimePoint now);
  void finish_reinstall();

  // These return nothing if the work has to wait. Release the range in its set afterwards.
  std::optional<VersionRange> claim_pending(bool may_repair, TimePoint now, const ChunkRanking& ranking = {});
  std::optional<VersionRange> claim_undigested(TimePoint now);
  void postpone(TimePoint now) { retry_time_ = now + kRetryDelay; }

  // Call it after every change. Returns true if that change completed a repair.
  bool settle(TimePoint now);

  // REPLICA_VERIFIED permits scans.
  proto::ReplicaState get_state(bool may_repair) const;
  bool needs_repair_grant() const;
  uint64_t get_remaining_count() const { return pending_.get_size() + undigested_.get_size(); }
  // Sets the state and the progress. It reports REPLICA_VERIFIED only after the warm-up too, so that gateways
  // prefer other replicas until then, and an upgrade or a rolling restart waits.
  proto::SpaceReport get_report(bool may_repair) const;

 private:
  enum class Phase { kHealthy, kDrifted, kReinstalling, kRepairing };

  bool is_complete() const;
  double compute_progress() const;

  VersionSet pending_;
  VersionSet undigested_;
  Duration repair_delay_;
  LogPosition applied_position_;
  LogPosition required_position_{};
  bool is_model_ready_ = false;
  Phase phase_ = Phase::kHealthy;
  TimePoint drift_time_{};
  TimePoint retry_time_{};
  uint64_t total_count_ = 0;     // The peak of the remaining count in the current load, backfill or repair.
  uint64_t backfill_count_ = 0;  // How many of those have been found to be undigested.
  double warm_up_progress_ = 1;
  bool has_drifted_ = false;  // Since the last warm-up.
  ProgressEstimator estimator_;
};

}  // namespace driftless
