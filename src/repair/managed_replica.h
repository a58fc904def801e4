// The implementation of VectorReplica, with the entry points that VectorManager drives.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "repair/backfill/digest_backfill.h"
#include "repair/fault_injection.h"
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
  ManagedReplica(NodeContext& node, std::shared_ptr<ShardStore> store, VectorReplicaHooks hooks);

  void set_role(ReplicaRole role) override;
  Status check_digests(const proto::WriteBatch& batch) override;
  void apply(std::span<const AppliedEntry> entries) override;
  tl::expected<ScanLease, proto::ExclusionReason> acquire_lease(SpaceId space) const override;
  bool is_lease_valid(const ScanLease& lease) const override;
  proto::VectorReport get_report() const override;
  void close() override;

  // Each does one step of background work, and returns false if there was none.
  bool run_work_step(const proto::SpaceSettings& settings);
  bool run_scrub_step();
  bool run_text_scrub_step();

  // These block.
  void inject_fault(const ReplicaFault& fault, Responder<proto::FaultResponse> respond);
  [[nodiscard]] Result<proto::VectorCheckResponse> check_vectors(const proto::VectorCheckRequest& request);
  [[nodiscard]] Result<proto::VectorCopyResponse> read_vectors(const proto::VectorCopyRequest& request);
  [[nodiscard]] Result<proto::StoredPassage> read_text(const proto::TextCopyRequest& request);

  const SourceComparison& get_source_comparison() const { return source_comparison_; }

 private:
  // One open space, with the state of its background tasks.
  struct OpenSpace {
    OpenSpace(std::shared_ptr<SpaceVectors> space_vectors, Duration scrub_period)
        : vectors(std::move(space_vectors)), scrubber(scrub_period) {}

    const std::shared_ptr<SpaceVectors> vectors;
    Scrubber scrubber;
    DigestBackfill backfill;
    VectorCopier copier;
    // ManagedReplica::mutex_ guards the rest.
    std::vector<std::shared_ptr<VectorRewrite>> rewrites;
    // An upgrade's target is reported as ready only when its layouts are built too. Otherwise the switch
    // would put every shard on the slow scan at once.
    bool is_warming_up = false;
    TimePoint last_unverified_time = Clock::now();
    TimePoint last_busy_time = Clock::now();
  };
  class Activity;

  void open_space(const proto::SpaceState& state, uint64_t applied_position, Version last_version);
  std::vector<std::shared_ptr<OpenSpace>> list_spaces() const;
  std::shared_ptr<SpaceVectors> find_vectors(SpaceId space) const;
  void propose_space_change(const proto::SpaceSettings& settings);
  bool run_rewrite_step(OpenSpace& space);
  bool run_maintenance_step(OpenSpace& space);
  void update_warm_up(OpenSpace& space, SpaceId active_space, bool is_busy);

  const std::shared_ptr<ReplicaContext> context_;
  SourceComparison source_comparison_{*context_};
  TextScrubber text_scrubber_{*context_};
  // When the next space change may be proposed. Shared with the callback of the proposal.
  const std::shared_ptr<std::atomic<TimePoint>> next_proposal_time_ =
      std::make_shared<std::atomic<TimePoint>>();

  mutable std::mutex mutex_;  // Never held during I/O.
  std::vector<std::shared_ptr<OpenSpace>> spaces_;
  bool is_closed_ = false;
  size_t activity_count_ = 0;  // Calls in progress that use the store or the hooks.
  std::condition_variable idle_condition_;
};

}  // namespace driftless
