#include "drift/incident_log.h"

#include <spdlog/spdlog.h>

#include <array>

#include "common/hash.h"
#include "common/metrics.h"

namespace driftless {
namespace {

uint64_t get_unix_time_ms() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(now).count();
}

std::string describe_subject(const proto::DriftIncident& incident) {
  return incident.has_shard() ? fmt::format("shard {}", incident.shard()) : "the process's embedder";
}

}  // namespace

std::string_view get_detector_name(Detector detector) {
  static constexpr std::array<std::string_view, 7> kNames = {
      "anchor_probe", "sentinel", "write_witness", "vector_store", "scrub", "query_witness", "model_file"};
  return kNames.at(to_underlying(detector));
}

IncidentLog::IncidentLog(std::string process_name, Callback<void() const> on_change)
    : process_name_(std::move(process_name)), on_change_(std::move(on_change)) {}

proto::DriftIncident IncidentLog::open(std::optional<ShardId> shard, SpaceId space,
                                       const DriftEvidence& evidence) {
  proto::DriftIncident incident;
  incident.set_detected_unix_ms(get_unix_time_ms());
  incident.set_id(
      fmt::format("{:013}-{}", incident.detected_unix_ms(), encode_hex(generate_random_bytes(6))));
  incident.set_process(process_name_);
  if (shard) {
    incident.set_shard(to_underlying(*shard));
  }
  incident.set_space(to_underlying(space));
  incident.set_detector(std::string(get_detector_name(evidence.detector)));
  incident.set_detail(evidence.detail);
  spdlog::warn("drift of {} in space {}, found by {}: {}", describe_subject(incident), format_space_id(space),
               incident.detector(), evidence.detail);
  get_counter("drift_incidents_total", "Confirmed drifts.", {{"detector", incident.detector()}}).Increment();
  update(incident);
  return incident;
}

void IncidentLog::update(proto::DriftIncident& incident) {
  incident.set_revision(incident.revision() + 1);
  {
    const MutexLock lock(mutex_);
    unreported_[incident.id()] = incident;
    if (unreported_.size() > kMaxUnreportedCount) {
      unreported_.erase(unreported_.begin());
    }
  }
  if (on_change_) {
    on_change_();
  }
}

void IncidentLog::close(proto::DriftIncident& incident) {
  incident.set_repaired_unix_ms(std::max(get_unix_time_ms(), incident.detected_unix_ms()));
  spdlog::info("repaired {} in {} ms: {} vectors damaged, {} re-embedded, {} copied",
               describe_subject(incident), incident.repaired_unix_ms() - incident.detected_unix_ms(),
               incident.damaged_vector_count(), incident.reembedded_vector_count(),
               incident.copied_vector_count());
  update(incident);
}

void IncidentLog::restore_incident(const proto::DriftIncident& incident) {
  const MutexLock lock(mutex_);
  unreported_.try_emplace(incident.id(), incident);
}

std::vector<proto::DriftIncident> IncidentLog::list_unreported() const {
  const MutexLock lock(mutex_);
  std::vector<proto::DriftIncident> incidents;
  incidents.reserve(unreported_.size());
  for (const auto& [id, incident] : unreported_) {
    incidents.push_back(incident);
  }
  return incidents;
}

void IncidentLog::acknowledge(std::string_view id, uint32_t revision) {
  const MutexLock lock(mutex_);
  if (const auto entry = unreported_.find(id);
      entry != unreported_.end() && entry->second.revision() <= revision) {
    unreported_.erase(entry);
  }
}

}  // namespace driftless
