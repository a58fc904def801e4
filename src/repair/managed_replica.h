// A VectorReplica with its background work, which VectorManager drives.
#pragma once

#include <memory>
#include <vector>

#include "repair/backfill/digest_backfill.h"
#include "repair/fault_injection.h"
#include "repair/restore/text_repair.h"
#include "repair/restore/vector_copy.h"
#include "repair/scrub/scrubber.h"
#include "repair/scrub/source_comparison.h"
#include "repair/scrub/text_scrubber.h"
#include "replica/vectors/space_vectors.h"
#include "replica/vectors/vector_replica.h"
#include "rpc/server.h"

namespace driftless {

// Thread-safe.
class ManagedReplica final : public VectorReplica {
 public:
  using VectorReplica::VectorReplica;

  void apply(std::span<const AppliedEntry> entries) override;
  void close() override;

  // Each does one step of background work, and returns false if there was none.
  bool run_work_step(const proto::SpaceSettings& settings, MaintenanceScope scope);
  bool run_tree_build_step();
  bool run_scrub_step();
  bool run_text_scrub_step();
  // Blocks until the other replicas have sent the damaged texts of one pack.
  bool run_text_repair_step();
  // As of the last work step. It takes no lock.
  bool has_heavy_work() const { return has_heavy_work_; }

  // These block.
  void inject_fault(const ReplicaFault& fault, Responder<proto::FaultResponse> respond);
  [[nodiscard]] Result<proto::VectorCheckResponse> check_vectors(const proto::VectorCheckRequest& request);
  [[nodiscard]] Result<proto::VectorCopyResponse> read_vectors(const proto::VectorCopyRequest& request);

  const SourceComparison& get_source_comparison() const { return source_comparison_; }
  bool is_reported_verified(SpaceId space) const;
  size_t count_rows_awaiting_layout(SpaceId space) const;

 private:
  // The state of one open space's background work.
  struct SpaceTasks {
    SpaceTasks(std::shared_ptr<SpaceVectors> space_vectors, Duration scrub_period)
        : vectors(std::move(space_vectors)), scrubber(scrub_period) {}

    const std::shared_ptr<SpaceVectors> vectors;
    Scrubber scrubber;
    DigestBackfill backfill;
    DonorTable donors;
    Mutex mutex;
    std::vector<std::shared_ptr<VectorRewrite>> rewrites GUARDED_BY(mutex);
  };
  using TaskList = std::vector<std::shared_ptr<SpaceTasks>>;

  // Returns the tasks of the open spaces. It frees a retired space, which would stall the log's thread.
  TaskList refresh_tasks();
  void propose_space_change(const proto::SpaceSettings& settings);
  // True if all work on these vectors is heavy.
  bool is_restore_heavy(const SpaceVectors& vectors, SpaceId active_space) const;
  static bool run_rewrite_step(SpaceTasks& space);

  SourceComparison source_comparison_{get_context()};
  TextScrubber text_scrubber_{get_context()};
  TextRepair text_repair_{get_context()};
  // When the next space change may be proposed. Shared with the callback of the proposal.
  const std::shared_ptr<std::atomic<TimePoint>> next_proposal_time_ =
      std::make_shared<std::atomic<TimePoint>>();
  std::atomic<TimePoint> repair_hold_end_time_;  // See ReplicaFault::repair_hold.
  std::atomic<bool> has_heavy_work_ = false;
  Mutex tasks_mutex_;
  TaskList tasks_ GUARDED_BY(tasks_mutex_);
};

}  // namespace driftless
