#include "replica/vectors/repair_tracker.h"

#include <algorithm>
#include <cmath>

namespace driftless {

RepairTracker::RepairTracker(uint64_t applied_position, Version last_version, Duration repair_delay)
    : repair_delay_(repair_delay), applied_position_(applied_position) {
  pending_.insert_range({1, last_version + 1});
}

void RepairTracker::require_position(uint64_t position) {
  required_position_ = std::max(required_position_, position);
}

void RepairTracker::record_drift(TimePoint now) {
  phase_ = Phase::kDrifted;
  drift_time_ = now;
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

std::optional<VersionRange> RepairTracker::claim_pending(bool may_repair, TimePoint now) {
  if (!is_embedder_trusted() || now < retry_time_ || (needs_repair_grant() && !may_repair)) {
    return std::nullopt;
  }
  return pending_.claim();
}

std::optional<VersionRange> RepairTracker::claim_undigested(TimePoint now) {
  return is_model_ready_ && now >= retry_time_ ? undigested_.claim() : std::nullopt;
}

bool RepairTracker::settle(TimePoint now) {
  const uint64_t remaining_count = get_remaining_count();
  if (remaining_count == 0 || remaining_count >= total_count_) {
    total_count_ = remaining_count;
    progress_start_ = now;
  }
  if (phase_ != Phase::kRepairing || !pending_.is_idle() || applied_position_ < required_position_) {
    return false;
  }
  phase_ = Phase::kHealthy;
  return true;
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

proto::SpaceReport RepairTracker::get_report(bool may_repair, TimePoint now) const {
  proto::SpaceReport report;
  report.set_state(get_state(may_repair));
  const uint64_t remaining_count = get_remaining_count();
  report.set_remaining_count(remaining_count);
  report.set_total_count(std::max(total_count_, remaining_count));
  if (total_count_ > remaining_count) {
    const double elapsed_seconds = std::chrono::duration<double>(now - progress_start_).count();
    report.set_remaining_seconds(
        std::ceil(elapsed_seconds * remaining_count / (total_count_ - remaining_count)));
  }
  return report;
}

}  // namespace driftless
