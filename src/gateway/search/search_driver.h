// Connects a SearchCoordinator and a FloorCheck to an event loop, the nodes and the clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "gateway/search/node_connections.h"
#include "search/coordinator.h"
#include "search/floor_check.h"

namespace driftless {

using SearchCallback = Callback<void(Result<UnverifiedAnswer>)>;

// Use it on the loop's thread only. Callbacks run there too.
class SearchDriver {
 public:
  SearchDriver(EventLoop& loop, const RpcCredentials& credentials, const SearchOptions& options);

  void submit(SearchJob job, SearchCallback on_finished);
  // Call it from any thread, after the loop has stopped.
  void stop() { connections_.stop(); }

 private:
  struct Search {
    SearchCallback on_finished;
    // These two wait for the verdict on the job's floors.
    std::optional<SearchJob> job;
    std::optional<Result<UnverifiedAnswer>> result;
  };

  RpcClient& select_client(const std::string& address) { return connections_.select_client(address); }
  // The events of one loop iteration share a poll, and so their requests share messages.
  void schedule_poll();
  void poll_coordinator();
  void execute_action(SendScan action);
  void execute_action(const UpdateScan& action);
  void execute_action(SendFetch action);
  void execute_action(FinishSearch action);
  void execute_action(const SendFloorRead& action);
  void apply_verdict(SearchId id, FloorVerdict verdict, const EpochFloorsPointer& confirmed_floors);

  EventLoop& loop_;
  NodeConnections connections_;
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
