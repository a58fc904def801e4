// Scans a slice of the shards on behalf of all gateways. search/aggregation_tier.h decides who does, and
// when.
#pragma once

#include <memory>

#include "gateway/gateway_context.h"
#include "gateway/search/search_driver.h"

namespace driftless {

class ScanAggregator {
 public:
  // loop is that of the RPC server. The replies to a batch arrive in a burst, so io_thread_count further
  // threads read and decode them.
  ScanAggregator(const GatewayContext& context, EventLoop& loop, const RpcCredentials& credentials,
                 const SearchOptions& options, size_t io_thread_count);

  // Serves ScanRequest as a node does, for any shards. It gives up on a shard whose replicas refuse or stall.
  void register_methods(RpcServer& server);
  void stop() { driver_.stop(); }

 private:
  struct Scan;

  [[nodiscard]] Status start_scan(const proto::ScanRequest& request, const ReplyStream& stream);
  void finish_query(const std::shared_ptr<Scan>& scan, uint32_t query_index, Result<UnverifiedAnswer> result);

  const GatewayContext& context_;
  SearchDriver driver_;
  const std::shared_ptr<MemoryBudget> memory_budget_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Scan>> scans_;  // By scan ID.
};

}  // namespace driftless
