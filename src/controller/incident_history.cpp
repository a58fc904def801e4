#include "controller/incident_history.h"

namespace driftless {
namespace {

constexpr size_t kMaxQueuedCount = 1000;

bool has_revision(const IncidentHistory::IncidentMap& incidents, const proto::DriftIncident& incident) {
  const auto found = incidents.find(incident.id());
  return found != incidents.end() && found->second.revision() >= incident.revision();
}

}  // namespace

bool IncidentHistory::submit_incident(const proto::DriftIncident& incident) {
  if (has_revision(stored_, incident)) {
    return true;
  }
  if (!has_revision(queued_, incident) && queued_.size() < kMaxQueuedCount) {
    proto::DriftIncident& queued = queued_[incident.id()] = incident;
    // Both are dropped whole, because a prefix need not be valid JSON or UTF-8.
    if (queued.ByteSizeLong() > kMaxIncidentBytes) {
      queued.clear_explanation();
    }
    if (queued.ByteSizeLong() > kMaxIncidentBytes) {
      queued.clear_detail();
    }
  }
  return false;
}

uint64_t IncidentHistory::plan_writes(Decision& decision) const {
  uint64_t new_count = 0;
  for (const auto& [id, incident] : queued_) {
    if (!decision.has_capacity(2)) {
      break;
    }
    *decision.written.emplace_back().mutable_incident() = incident;
    if (!stored_.contains(id)) {
      ++new_count;
      decision.log_lines.push_back(fmt::format("drift incident {} on {}, found by {}: {}", id,
                                               incident.process(), incident.detector(), incident.detail()));
    }
  }
  size_t remaining_count = stored_.size();
  for (auto oldest = stored_.begin(); remaining_count > kMaxStoredCount && decision.has_capacity(2);
       ++oldest, --remaining_count) {
    if (!queued_.contains(oldest->first)) {
      *decision.deleted.emplace_back().mutable_incident() = oldest->second;
    }
  }
  return new_count;
}

void IncidentHistory::apply_write(const proto::DriftIncident& incident) {
  stored_[incident.id()] = incident;
  const auto queued = queued_.find(incident.id());
  if (queued != queued_.end() && queued->second.revision() <= incident.revision()) {
    queued_.erase(queued);
  }
}

}  // namespace driftless
