#include "replica/vectors/repair_tracker.h"

#include <algorithm>

namespace driftless {
namespace {

// The relative durations of a passage's stages. The first two occur only in an upgrade.
constexpr double kClassificationWeight = 1;
constexpr double kBackfillWeight = 8;
constexpr double kRestoreWeight = 4;
constexpr double kWarmUpWeight = 1;

}  // namespace

RepairTracker::RepairTracker(LogPosition applied_position, Version last_version, Duration repair_delay)
    : repair_delay_(repair_delay), applied_position_(applied_position) {
  pending_.insert_range({1, last_version + 1});
}

void RepairTracker::mark_undigested(Version version) {
  if (pending_.complete(version)) {
    undigested_.insert(version);
    ++backfill_count_;
  }
}

void RepairTracker::require_position(LogPosition position) {
  required_position_ = std::max(required_position_, position);
}

void RepairTracker::record_drift(TimePoint now) {
  phase_ = Phase::kDrifted;
  drift_time_ = now;
  has_drifted_ = true;
}

bool RepairTracker::begin_reinstall(TimePoint now) {
  if (phase_ != Phase::kDrifted || now < drift_time_ + repair_delay_) {
    return false;
  }
  phase_ = Phase::kReinstalling;
  return true;
}

void RepairTracker::finish_reinstall() {
  // After new evidence during the reinstall, the phase is kDrifted again.
  if (phase_ == Phase::kReinstalling) {
    phase_ = Phase::kRepairing;
  }
}

std::optional<VersionRange> RepairTracker::claim_pending(bool may_repair, TimePoint now,
                                                         const ChunkRanking& ranking) {
  if (!is_model_ready_ || !is_embedder_trusted() || now < retry_time_ ||
      (needs_repair_grant() && !may_repair)) {
    return std::nullopt;
  }
  return pending_.claim(ranking);
}

std::optional<VersionRange> RepairTracker::claim_undigested(TimePoint now) {
  return is_model_ready_ && now >= retry_time_ ? undigested_.claim() : std::nullopt;
}

bool RepairTracker::settle(TimePoint now) {
  const bool is_repaired =
      phase_ == Phase::kRepairing && pending_.is_idle() && applied_position_ >= required_position_;
  if (is_repaired) {
    phase_ = Phase::kHealthy;
  }
  total_count_ = std::max(total_count_, get_remaining_count());
  if (phase_ == Phase::kHealthy && is_complete() && warm_up_progress_ == 1) {
    total_count_ = 0;
    backfill_count_ = 0;
    has_drifted_ = false;
  }
  estimator_.record_progress(compute_progress(), now);
  return is_repaired;
}

double RepairTracker::compute_progress() const {
  if (total_count_ < std::max<uint64_t>(1, get_remaining_count())) {
    return 0;
  }
  const auto get_share_without = [&](uint64_t count) {
    return 1 - static_cast<double>(count) / static_cast<double>(total_count_);
  };
  const double restored_share = get_share_without(get_remaining_count());
  double completed_weight =
      kRestoreWeight * restored_share + kWarmUpWeight * std::min(restored_share, warm_up_progress_);
  double total_weight = kRestoreWeight + kWarmUpWeight;
  if (backfill_count_ > 0) {
    const uint64_t unclassified_count =
        std::min(total_count_ - std::min(total_count_, backfill_count_), pending_.get_size());
    completed_weight += kClassificationWeight * get_share_without(unclassified_count) +
                        kBackfillWeight * get_share_without(unclassified_count + undigested_.get_size());
    total_weight += kClassificationWeight + kBackfillWeight;
  }
  return completed_weight / total_weight;
}

bool RepairTracker::is_complete() const {
  return is_model_ready_ && get_remaining_count() == 0 && applied_position_ >= required_position_;
}

proto::ReplicaState RepairTracker::get_state(bool may_repair) const {
  if (phase_ == Phase::kHealthy) {
    return is_complete() ? proto::REPLICA_VERIFIED : proto::REPLICA_UNVERIFIED;
  }
  const bool is_waiting = phase_ == Phase::kDrifted || (needs_repair_grant() && !may_repair);
  return is_waiting ? proto::REPLICA_DRIFTED : proto::REPLICA_REPAIRING;
}

bool RepairTracker::needs_repair_grant() const {
  return phase_ != Phase::kHealthy && pending_.get_size() > kMaxUngrantedCount;
}

proto::SpaceReport RepairTracker::get_report(bool may_repair) const {
  proto::SpaceReport report;
  report.set_state(get_state(may_repair));
  if (report.state() == proto::REPLICA_VERIFIED && warm_up_progress_ < 1) {
    report.set_state(has_drifted_ ? proto::REPLICA_REPAIRING : proto::REPLICA_UNVERIFIED);
    report.set_is_indexing(true);
  }
  report.set_remaining_count(get_remaining_count());
  report.set_total_count(total_count_);
  report.set_progress(static_cast<float>(compute_progress()));
  report.set_remaining_seconds(estimator_.estimate_remaining_seconds());
  return report;
}

}  // namespace driftless
