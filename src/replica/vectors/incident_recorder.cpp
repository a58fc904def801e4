#include "replica/vectors/incident_recorder.h"

namespace driftless {

void IncidentRecorder::close_incident() {
  get_log().close(*incident_);
  incident_.reset();
}

void IncidentRecorder::open_incident(const DriftEvidence& evidence, bool is_found_on_disk) {
  if (!incident_) {
    incident_ = get_log().open(replica_.shard, space_, evidence);
    is_found_on_disk_ = is_found_on_disk;
  }
}

void IncidentRecorder::add_diagnosis(const proto::DriftIncident& diagnosis) {
  if (incident_) {
    incident_->MergeFrom(diagnosis);
    get_log().update(*incident_);
  }
}

void IncidentRecorder::record_reinstall() {
  if (incident_) {
    // Without a diagnosis, only vectors were damaged.
    if (incident_->measured_space() == 0) {
      incident_->set_measured_space(to_underlying(space_));
    }
    get_log().update(*incident_);
  }
}

void IncidentRecorder::count_discarded_vector() {
  if (incident_) {
    incident_->set_damaged_vector_count(incident_->damaged_vector_count() + 1);
  }
}

void IncidentRecorder::count_damage_on_disk(size_t vector_count) {
  if (incident_ && is_found_on_disk_) {
    incident_->set_damaged_vector_count(incident_->damaged_vector_count() + vector_count);
  }
}

void IncidentRecorder::count_repaired_vectors(VectorSource source, size_t vector_count) {
  if (incident_ && source == VectorSource::kReembedded) {
    incident_->set_reembedded_vector_count(incident_->reembedded_vector_count() + vector_count);
  } else if (incident_ && source == VectorSource::kCopied) {
    incident_->set_copied_vector_count(incident_->copied_vector_count() + vector_count);
  }
}

}  // namespace driftless
