#include "controller/coordinator/incident_history.h"

#include <algorithm>

#include "embedding/drift/example_texts.h"

namespace driftless {
namespace {

constexpr size_t kMaxQueuedCount = 1000;
constexpr Duration kCheckInterval = std::chrono::seconds(5);

bool has_revision(const IncidentHistory::IncidentMap& incidents, const proto::DriftIncident& incident) {
  const auto found = incidents.find(incident.id());
  return found != incidents.end() && found->second.revision() >= incident.revision();
}

bool is_subject_healthy(const proto::DriftIncident& incident, const ClusterModel& model) {
  const auto are_verified = [](const auto& reports) {
    return !reports.empty() &&
           std::ranges::all_of(reports, [](const auto& report) { return is_verified(&report); });
  };
  const auto member = model.members.find(incident.process());
  if (member == model.members.end()) {
    return true;
  }
  if (!incident.has_shard() || incident.shard() >= model.shards.size()) {
    return member->second.member.is_alive() && are_verified(member->second.embedder.spaces());
  }
  const proto::ReplicaStatus* replica = model.find_replica(incident.process(), ShardId{incident.shard()});
  return replica != nullptr ? are_verified(replica->vectors().spaces())
                            : std::ranges::count(model.shards[incident.shard()].route.replicas(),
                                                 incident.process(), &proto::ReplicaRoute::node) == 0;
}

}  // namespace

bool IncidentHistory::submit_incident(const proto::DriftIncident& incident) {
  if (has_revision(stored_, incident)) {
    return true;
  }
  if (!has_revision(queued_, incident) && queued_.size() < kMaxQueuedCount) {
    proto::DriftIncident& queued = queued_[incident.id()] = incident;
    queued.set_explanation(replace_example_texts(incident.explanation(), nullptr));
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

void IncidentHistory::close_abandoned_incidents(const ClusterModel& model) {
  if (model.observed_time < next_check_time_) {
    return;
  }
  next_check_time_ = model.observed_time + kCheckInterval;
  const std::set<std::string> previous_ids = std::exchange(healthy_ids_, {});
  for (const auto& [id, incident] : stored_) {
    if (incident.repaired_unix_ms() != 0 || queued_.contains(id) || !is_subject_healthy(incident, model)) {
      continue;
    }
    healthy_ids_.insert(id);
    // The revision stays, so that a later one from the process replaces this one.
    if (previous_ids.contains(id)) {
      (queued_[id] = incident).set_repaired_unix_ms(model.unix_time_ms);
    }
  }
}

proto::IncidentListResponse IncidentHistory::list_incidents(const proto::IncidentListRequest& request) const {
  proto::IncidentListResponse response;
  for (auto entry = stored_.rbegin();
       entry != stored_.rend() && static_cast<uint32_t>(response.incidents_size()) < request.limit();
       ++entry) {
    const proto::DriftIncident& incident = entry->second;
    if (!request.has_shard() || (incident.has_shard() && incident.shard() == request.shard())) {
      *response.add_incidents() = incident;
    }
  }
  return response;
}

void IncidentHistory::apply_write(const proto::DriftIncident& incident) {
  stored_[incident.id()] = incident;
  const auto queued = queued_.find(incident.id());
  if (queued != queued_.end() && queued->second.revision() <= incident.revision()) {
    queued_.erase(queued);
  }
  // Migrates a record of release 5c69bda, whose examples quote their anchors.
  if (std::string explanation = replace_example_texts(incident.explanation(), nullptr);
      explanation != incident.explanation() && !queued_.contains(incident.id())) {
    (queued_[incident.id()] = incident).set_explanation(std::move(explanation));
  }
}

}  // namespace driftless
