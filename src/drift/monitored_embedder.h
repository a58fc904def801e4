// An embedder instance together with the checks that find its drift.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "drift/incident_log.h"
#include "embedding/embedder.h"

namespace driftless {

using TextSpan = std::span<const std::string_view>;

// Thread-safe. Drift is final: repair replaces the whole object.
class MonitoredEmbedder {
 public:
  // One probe in each interval covers all anchors in 50 seconds.
  static constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
  static constexpr size_t kProbeAnchorCount = 100;

  // Runs once, on the thread that finds the drift.
  using DriftHandler = std::function<void(const DriftEvidence&)>;

  MonitoredEmbedder(Embedder embedder, DriftHandler on_drift);

  // Returns an instance that computes with `embedder` and continues this one's probe rotation.
  std::shared_ptr<MonitoredEmbedder> derive(Embedder embedder, DriftHandler on_drift) const;

  // Embeds passages, and checks the sentinel. The vectors are returned even after a drift: see is_drifted().
  std::vector<EncodedVector> embed(TextSpan texts, Precision precision = Precision::kFast);
  // The same for Embedder::compute_distances.
  std::vector<uint32_t> compute_distances(TextSpan texts, const CellQuery& query);
  // The witness path. Fails with kDrifted, also if the drift was found earlier.
  [[nodiscard]] Result<std::vector<EncodedVector>> embed_verified(TextSpan texts, TextRole role,
                                                                  Detector detector);

  // Checks the next kProbeAnchorCount anchors.
  void probe();
  // Checks every anchor. Returns false if the instance has drifted.
  bool pass_all_anchors();

  void mark_drifted(const DriftEvidence& evidence);
  bool is_drifted() const { return is_drifted_; }

  // Returns the space ID that follows from the Merkle root of this instance's anchor vectors. Only the first
  // call computes.
  SpaceId measure_space();
  // Returns the result of measure_space, or zero before that has one.
  SpaceId get_measured_space() const { return measured_space_; }

  // Sets the incident's measured space and explanation. Takes about 100 ms of processor time.
  void diagnose(proto::DriftIncident& incident);

  const Embedder& get_embedder() const { return embedder_; }

 private:
  void check_sentinel();
  void check_anchors(size_t first_anchor);

  const Embedder embedder_;
  const DriftHandler on_drift_;
  std::atomic<bool> is_drifted_ = false;
  std::atomic<size_t> probe_count_ = 0;
  std::once_flag measurement_;
  std::atomic<SpaceId> measured_space_{};
};

}  // namespace driftless
