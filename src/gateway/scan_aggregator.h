// The aggregation tier: scans a slice of the shards on behalf of all gateways.
//
// Without it, every gateway sends each batch to a third of all nodes, so a gateway's messages grow with the
// cluster and a node's with the number of gateways. With it, a node gets one stream of large batches.
// An aggregator also fetches the texts of its best hits, in one request per node for the whole batch.
#pragma once

#include <memory>
#include <vector>

#include "gateway/gateway_context.h"
#include "gateway/read_rounds.h"
#include "gateway/search_options.h"
#include "gateway/tick_queue.h"

namespace driftless {

class ScanAggregator {
 public:
  ScanAggregator(const GatewayContext& context, const SearchOptions& options);

  // Serves ScanRequest as a node does, for any shards. An excluded shard has been tried on all its replicas.
  void register_methods(RpcServer& server);

 private:
  // One request of a gateway.
  struct Job {
    SpaceId space{};
    std::vector<uint32_t> shards;
    std::vector<ScanPlan> plans;
    std::vector<uint32_t> text_counts;  // One per plan.
    TimePoint deadline;
    Responder<proto::ScanResponse> respond;
    std::vector<MergedHits> results;  // Of its last scan.
  };

  void accept_request(const proto::ScanRequest& request, Responder<proto::ScanResponse> respond);
  void flush_jobs(std::vector<Job> jobs);
  void scan_jobs(std::vector<Job> jobs, const TopologyPointer& topology);
  // Returns false if the job needs no further scan.
  static bool widen_job(Job& job);
  void fetch_texts(std::vector<Job> jobs, std::vector<ShardExclusion> excluded,
                   const TopologyPointer& topology);

  const GatewayContext& context_;
  const ReplicaChoice replica_choice_;
  HedgePolicy scan_hedge_policy_;
  HedgePolicy fetch_hedge_policy_;
  TickQueue<Job> queue_;
  size_t running_query_count_ = 0;
};

}  // namespace driftless
