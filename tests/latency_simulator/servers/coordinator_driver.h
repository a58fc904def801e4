// Performs the actions of a production SearchCoordinator on a simulated gateway.
#pragma once

#include "latency_simulator/servers/scan_call.h"
#include "search/coordinator.h"
#include "search/floor_check.h"

namespace driftless::latency {

class Fleet;

class CoordinatorDriver {
 public:
  using SearchCallback = Callback<void(Result<UnverifiedAnswer>)>;

  CoordinatorDriver(Fleet& fleet, Machine& machine);

  // job.request must be a SimulatedRequest.
  void submit(SearchJob job, SearchCallback on_finished);

 private:
  void schedule_poll();
  void poll_coordinator();
  void poll_floor_check(bool has_sent_scans);
  void end_scan(CallId call, const Status& status);
  void execute_action(SendScan action);
  void execute_action(const UpdateScan& action);
  void execute_action(const SendFetch& action);
  void execute_action(FinishSearch action);

  Fleet& fleet_;
  Machine& machine_;
  Simulation& simulation_;
  SearchCoordinator coordinator_;
  FloorCheck floor_check_;
  absl::flat_hash_map<SearchId, SearchCallback> callbacks_;
  absl::flat_hash_map<CallId, ScanCallPointer> open_calls_;  // Null for a fetch.
  bool is_poll_scheduled_ = false;
  TimePoint timer_time_ = TimePoint::max();
};

}  // namespace driftless::latency
