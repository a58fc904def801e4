// Connects a SearchCoordinator and a FloorCheck to an event loop, an RPC client and the clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/client.h"
#include "search/coordinator.h"
#include "search/floor_check.h"

namespace driftless {

using SearchCallback = Callback<void(Result<UnverifiedAnswer>)>;

// Use it on the loop's thread only. Callbacks run there too.
class SearchDriver {
 public:
  // The peers are divided among the clients. A reply is decoded on the thread of its client.
  SearchDriver(EventLoop& loop, std::vector<RpcClient*> clients, const SearchOptions& options);

  void submit(SearchJob job, SearchCallback on_finished);

 private:
  struct Search {
    SearchCallback on_finished;
    // These two wait for the verdict on the job's floors.
    std::optional<SearchJob> job;
    std::optional<Result<UnverifiedAnswer>> result;
  };

  RpcClient& select_client(const std::string& address) const;
  // The events of one loop iteration share a poll, and so their requests share messages.
  void schedule_poll();
  void poll_coordinator();
  void execute_action(SendScan action);
  void execute_action(const UpdateScan& action);
  void execute_action(SendFetch action);
  void execute_action(FinishSearch action);
  void execute_action(const SendFloorRead& action);
  void apply_verdict(SearchId id, FloorVerdict verdict);

  EventLoop& loop_;
  const std::vector<RpcClient*> clients_;
  const LatencyObjective objective_;
  const uint64_t first_scan_id_;
  SearchCoordinator coordinator_;
  FloorCheck floor_check_;
  absl::flat_hash_map<SearchId, Search> searches_;
  bool is_poll_scheduled_ = false;
  TimePoint timer_time_ = TimePoint::max();  // Of the earliest timer that is known to be pending.
  // The plans of the last SendScan, which the other requests of its batch share.
  std::weak_ptr<const std::vector<ScanPlan>> serialized_plans_;
  std::string serialized_queries_;
};

}  // namespace driftless
