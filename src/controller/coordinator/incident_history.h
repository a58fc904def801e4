// The drift incidents that are in etcd, and those that wait to be stored.
#pragma once

#include <map>
#include <string>

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"
#include "proto/admin.pb.h"

namespace driftless {

class IncidentHistory {
 public:
  using IncidentMap = std::map<std::string, proto::DriftIncident>;

  // The oldest incidents beyond this count are deleted. They still count as alarms.
  static constexpr size_t kMaxStoredCount = 5000;
  // Keeps a full transaction below etcd's limit of 1.5 MiB.
  static constexpr size_t kMaxIncidentBytes = size_t{10} << 10;

  // Returns true if this revision, or a later one, is stored. Otherwise queues it, or drops it if the queue
  // is full; its sender repeats it in either case.
  bool submit_incident(const proto::DriftIncident& incident);

  // Adds queued incidents to the decision, leaving capacity for one more record. Returns how many are new.
  uint64_t plan_writes(Decision& decision) const;

  // A process that restarts forgets its open incidents. This marks an incident as repaired once its subject
  // has been healthy in two checks, five seconds apart. Call it at least that often.
  void close_abandoned_incidents(const ClusterModel& model);

  void apply_write(const proto::DriftIncident& incident);
  void apply_deletion(const proto::DriftIncident& incident) { stored_.erase(incident.id()); }

  bool has_queued_incidents() const { return !queued_.empty(); }
  proto::IncidentListResponse list_incidents(const proto::IncidentListRequest& request) const;

 private:
  // By ID, which is by time of detection.
  IncidentMap stored_;
  IncidentMap queued_;
  Duration next_check_time_{};
  std::set<std::string> healthy_ids_;  // The open incidents whose subjects were healthy in the last check.
};

}  // namespace driftless
