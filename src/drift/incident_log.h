// The drift incidents of one process, kept until the controller has stored them.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/types.h"
#include "proto/drift.pb.h"

namespace driftless {

// The check that found a drift.
enum class Detector {
  kAnchorProbe,
  kSentinel,
  kWriteWitness,
  kVectorStore,
  kScrub,
  kQueryWitness,
  kModelFile
};

std::string_view get_detector_name(Detector detector);

struct DriftEvidence {
  Detector detector = Detector::kAnchorProbe;
  std::string detail;
};

// Thread-safe.
class IncidentLog {
 public:
  // While no controller acknowledges them, the oldest incidents beyond this count are dropped.
  static constexpr size_t kMaxUnreportedCount = 1000;

  // on_change runs after every update, on the updating thread. It may be null, and must not block.
  IncidentLog(std::string process_name, Callback<void() const> on_change);

  // Records a new incident, and returns it for later calls of update and close.
  proto::DriftIncident open(std::optional<ShardId> shard, SpaceId space, const DriftEvidence& evidence);
  // Raises the incident's revision and queues it for the controller.
  void update(proto::DriftIncident& incident);
  // Sets the time of repair, and updates.
  void close(proto::DriftIncident& incident);

  // Queues an incident of an earlier run of this process, unchanged and without calling on_change.
  void restore_incident(const proto::DriftIncident& incident);

  // Returns the latest revision of each incident that has not been acknowledged, oldest first.
  std::vector<proto::DriftIncident> list_unreported() const;
  // Call it once the controller has stored that revision durably.
  void acknowledge(std::string_view id, uint32_t revision);

 private:
  const std::string process_name_;
  const Callback<void() const> on_change_;
  mutable Mutex mutex_;
  std::map<std::string, proto::DriftIncident, std::less<>> unreported_
      GUARDED_BY(mutex_);  // IDs sort by time of detection.
};

}  // namespace driftless
