// Keeps the incident of one replica in one space, from the first evidence of drift until the repair is
// complete.
#pragma once

#include <optional>

#include "replica/vectors/replica_context.h"
#include "replica/vectors/vector_row.h"

namespace driftless {

// The methods that add to an incident do nothing while none is open. Not thread-safe.
class IncidentRecorder {
 public:
  // replica must outlive it.
  IncidentRecorder(ReplicaContext& replica, SpaceId space) : replica_(replica), space_(space) {}

  bool is_open() const { return incident_.has_value(); }
  // These two require an open incident.
  SpaceId get_measured_space() const { return SpaceId{incident_->measured_space()}; }
  void close_incident();

  // Keeps an incident that is open already. Damage is counted either when a version becomes pending or, with
  // is_found_on_disk, when its vector is replaced.
  void open_incident(const DriftEvidence& evidence, bool is_found_on_disk);
  void add_diagnosis(const proto::DriftIncident& diagnosis);
  void record_reinstall();
  void count_discarded_vector();
  void count_damage_on_disk(size_t vector_count);
  void count_repaired_vectors(VectorSource source, size_t vector_count);

 private:
  IncidentLog& get_log() const { return replica_.node.drift.get_incidents(); }

  ReplicaContext& replica_;
  const SpaceId space_;
  std::optional<proto::DriftIncident> incident_;
  bool is_found_on_disk_ = false;
};

}  // namespace driftless
