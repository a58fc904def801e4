#include "simulator/vectors.h"

#include <algorithm>

#include "simulator/checker.h"

namespace driftless::simulator {

Vectors::Vectors(const AppliedState& state)
    : tracker_(state.point.position, state.version),
      first_retained_position_(state.point.position),
      live_versions_(state.live_versions) {
  tracker_.set_model_ready();
}

void Vectors::store_vector(uint64_t key, Version version, TimePoint now) {
  index_[key] = is_embedder_drifted_ ? 0 : version;
  if (is_embedder_drifted_) {
    tracker_.get_pending().insert(version);
    tracker_.record_drift(now);
  }
}

void Vectors::apply_changes(const LiveVersions& live_versions, LogPosition position, TimePoint now) {
  for (uint64_t key = 0; key < live_versions_.size(); ++key) {
    const Version version = live_versions[key];
    const Version previous_version = std::exchange(live_versions_[key], version);
    if (version == previous_version) {
      continue;
    }
    index_[key] = 0;
    tracker_.get_pending().erase(previous_version);
    if (version != 0 && tracker_.is_embedder_trusted()) {
      store_vector(key, version, now);
    } else if (version != 0) {
      tracker_.get_pending().insert(version);
    }
  }
  first_retained_position_ = is_verified() ? first_retained_position_ : position;
  tracker_.set_applied_position(position);
  tracker_.settle(now);
}

void Vectors::inject_drift(bool are_vectors_rewritten, TimePoint now) {
  is_embedder_drifted_ = true;
  for (uint64_t key = 0; are_vectors_rewritten && key < index_.size(); ++key) {
    if (index_[key] != 0) {
      store_vector(key, index_[key], now);
      first_retained_position_ = get_position();
    }
  }
  tracker_.settle(now);
}

std::optional<Vectors::RestoreTask> Vectors::claim_task(TimePoint now) {
  if (tracker_.begin_reinstall(now)) {
    is_embedder_drifted_ = false;
    tracker_.finish_reinstall();
  }
  tracker_.settle(now);
  const auto range = tracker_.claim_pending(/*may_repair=*/true, now);
  if (!range) {
    return std::nullopt;
  }
  return RestoreTask{.range = *range, .versions = tracker_.get_pending().list_claimed(*range)};
}

void Vectors::finish_task(const RestoreTask& task, TimePoint now) {
  for (const Version version : task.versions) {
    const auto* live = std::find(task.live_versions.begin(), task.live_versions.end(), version);
    if (live == task.live_versions.end()) {
      if (tracker_.get_pending().complete(version)) {
        tracker_.require_position(task.position);
      }
    } else if (tracker_.is_embedder_trusted() && tracker_.get_pending().complete(version)) {
      store_vector(live - task.live_versions.begin(), version, now);
    }
  }
  tracker_.get_pending().release(task.range);
  tracker_.settle(now);
}

LogPosition Vectors::get_snapshot_position(LogPosition visible_position) const {
  return std::clamp(visible_position, first_retained_position_, get_position());
}

bool Vectors::is_verified() const {
  return tracker_.get_state(/*may_repair=*/true) == proto::REPLICA_VERIFIED;
}

void Vectors::check_index(const std::string& node) const {
  require(!is_verified() || index_ == live_versions_,
          "wrong index: {} is verified at position {}, but lacks a live passage or holds a dead one", node,
          tracker_.get_applied_position());
}

}  // namespace driftless::simulator
