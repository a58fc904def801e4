// What the gateways of both designs share: HTTP, embedding, the witness and the verification of winners.
#pragma once

#include "latency_simulator/recorder.h"
#include "latency_simulator/servers/scan_call.h"

namespace driftless::latency {

class Fleet;

class GatewayModel : public ScanServer {
 public:
  using OutcomeCallback = std::function<void(Outcome)>;

  explicit GatewayModel(Fleet& fleet);

  // Called on the client, where on_answered runs too.
  void send_search(Machine& client, QueryPointer query, OutcomeCallback on_answered);
  void set_routes(RouteTablePointer routes) { routes_ = std::move(routes); }

  Fleet& get_fleet() const { return fleet_; }
  const RouteTablePointer& get_routes() const { return routes_; }
  // Asks another process, and a further one after each hedge delay. on_confirmed runs once.
  void confirm_codes(size_t query_count, std::function<void()> on_confirmed);

 protected:
  // Runs on the event loop, once the query is embedded.
  virtual void start_search(QueryPointer query, OutcomeCallback on_finished) = 0;

 private:
  void ask_witness(size_t query_count, const std::shared_ptr<std::function<void()>>& on_confirmed);

  Fleet& fleet_;
  RouteTablePointer routes_;
};

}  // namespace driftless::latency
