// Performs the actions of a production SearchCoordinator on a simulated gateway.
#pragma once

#include <map>

#include "latency_simulator/servers/gateway_model.h"
#include "search/coordinator.h"

namespace driftless::latency {

// Lets the driver find the query of a plan.
struct SimulatedRequest : SearchRequest {
  QueryPointer source;
};

class CoordinatorDriver {
 public:
  using SearchCallback = Callback<void(FinishSearch)>;

  explicit CoordinatorDriver(GatewayModel& gateway);

  // job.request must be a SimulatedRequest.
  void submit(SearchJob job, SearchCallback on_finished);

 private:
  void schedule_poll();
  void poll_coordinator();
  void end_scan(CallId call, const Status& status);
  void execute_action(SendScan action);
  void execute_action(CancelScan action);
  void execute_action(const SendFetch& action);
  void execute_action(const ConfirmCodes& action);
  void execute_action(FinishSearch action);

  GatewayModel& gateway_;
  Simulation& simulation_;
  SearchCoordinator coordinator_;
  absl::flat_hash_map<SearchId, SearchCallback> callbacks_;
  absl::flat_hash_map<CallId, ScanCallPointer> open_calls_;  // Null for a fetch.
  // The calls of one batch share their queries.
  std::shared_ptr<const std::vector<ScanPlan>> last_plans_;
  std::shared_ptr<std::vector<ScanQuery>> last_queries_;
  bool is_poll_scheduled_ = false;
  TimePoint timer_time_ = TimePoint::max();
};

}  // namespace driftless::latency
