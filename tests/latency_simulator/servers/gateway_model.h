// A gateway that runs the code of src/search. HTTP, embedding and the verification of winners
// only take their time.
#pragma once

#include "latency_simulator/recorder.h"
#include "latency_simulator/servers/coordinator_driver.h"
#include "search/admission_control.h"

namespace driftless::latency {

class GatewayModel {
 public:
  using OutcomeCallback = std::function<void(Outcome)>;

  explicit GatewayModel(Fleet& fleet);

  Machine& get_machine() { return machine_; }
  // Called on the client, where on_answered runs too.
  void send_search(Machine& client, QueryPointer query, OutcomeCallback on_answered);
  void set_routes(RouteTablePointer routes) { routes_ = std::move(routes); }

 private:
  // Runs on the event loop, once the query is embedded.
  void start_search(QueryPointer query, OutcomeCallback on_finished);
  bool is_busy();

  Machine machine_;
  Fleet& fleet_;
  RouteTablePointer routes_;
  AdmissionControl admission_;
  TimePoint utilization_time_;
  Seconds event_loop_time_{};  // At utilization_time_.
  double utilization_ = 0;
  CoordinatorDriver searches_{fleet_, get_machine()};
};

}  // namespace driftless::latency
