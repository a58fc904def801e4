// A gateway and aggregator that runs the code of src/search.
#pragma once

#include "latency_simulator/servers/coordinator_driver.h"
#include "search/admission_control.h"

namespace driftless::latency {

class ProductionGateway : public GatewayModel {
 public:
  explicit ProductionGateway(Fleet& fleet);

 private:
  // The replies of one poll share a message.
  struct SliceScan {
    ScanCallPointer call;
    std::vector<QueryReply> unsent_replies;
    size_t finished_count = 0;
  };

  void start_search(QueryPointer query, OutcomeCallback on_finished) override;
  void receive_scan(const ScanCallPointer& call) override;
  void finish_query(const std::shared_ptr<SliceScan>& scan, uint32_t query_index, FinishSearch result);

  AdmissionControl admission_;
  CoordinatorDriver searches_{*this};
  CoordinatorDriver slices_{*this};
};

}  // namespace driftless::latency
