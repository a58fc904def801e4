// A model of the gateway of release 41f7d39, whose batches pass through every stage together. It exists to
// calibrate the simulator, and has no admission control, deadlines or failure handling.
#pragma once

#include "latency_simulator/released/released_round.h"

namespace driftless::latency {

class ReleasedGateway : public GatewayModel {
 public:
  explicit ReleasedGateway(Fleet& fleet);

 private:
  struct Job {
    std::vector<ScanQuery> queries;
    std::function<void()> on_finished;
  };
  using Batch = std::shared_ptr<std::vector<Job>>;

  // The gateway's own searches, or the scans of its slice.
  struct Tier {
    std::optional<Seconds> fixed_tick;
    Seconds base_tick;
    std::vector<ShardId> shards;
    std::vector<Job> waiting_jobs;
    Seconds last_flush_time{};
    Seconds batch_cost{};
    Seconds mean_latency{};
    ReleasedPolicy scans;
    ReleasedPolicy fetches{.is_unit_a_shard = false};
  };

  void start_search(QueryPointer query, OutcomeCallback on_finished) override;
  void receive_scan(const ScanCallPointer& call) override;
  void enqueue_job(Tier& tier, Job job);
  void flush_jobs(Tier& tier);
  // Both return the number of requests.
  size_t scan_nodes(Tier& tier, std::vector<ScanQuery> queries, std::function<void()> on_scanned);
  size_t scan_slices(std::vector<ScanQuery> queries, std::function<void()> on_scanned);
  void fetch_texts(Tier& tier, const Batch& batch);
  // Returns the shard of each text that the tier still has to read for the query.
  std::vector<ShardId> list_missing_texts(const Tier& tier, const ScanQuery& query) const;

  Tier searches_;
  Tier slice_;
};

}  // namespace driftless::latency
