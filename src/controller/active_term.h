// Drives a Coordinator with etcd, RPC and time, for as long as this controller is the active one.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "controller/controller_options.h"
#include "controller/coordinator.h"
#include "controller/record_store.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace driftless {

// Thread-safe. Its own thread loads the records and then commits one decision at a time. Until the records
// are loaded, and after a failure, requests are refused with kNotPrimary.
class ActiveTerm {
 public:
  // initial_model becomes the reference if etcd holds no cluster yet. The references must outlive stop().
  ActiveTerm(const ControllerOptions& options, const proto::ModelReference& initial_model, EtcdClient& etcd,
             EtcdRevision leader_revision, RpcClient& rpc);
  ~ActiveTerm() { stop(); }

  [[nodiscard]] Result<proto::HeartbeatResponse> handle_heartbeat(const proto::HeartbeatRequest& request);

  // Responds after the members have sent fresh reports, or after 200 ms with the reports at hand.
  void request_cluster_state(Responder<proto::ClusterStateResponse> respond);

  // Call it periodically on the thread that handles heartbeats. See Coordinator::advance_time.
  void advance_time(Duration elapsed);

  // Whether etcd has failed or refused a transaction, which ends the term.
  bool has_failed() const { return has_failed_; }

  // Waits for the transaction in progress.
  void stop();

 private:
  using StateResponders = std::vector<Responder<proto::ClusterStateResponse>>;

  Status load_records();
  Result<proto::StoredRecord> create_cluster();
  Status commit_decisions();

  // These require mutex_.
  void handle_coordinator_change();
  void advance_round();

  const ControllerOptions& options_;
  const proto::ModelReference& initial_model_;
  RpcClient& rpc_;
  RecordStore store_;  // Used by thread_ only.
  std::atomic<bool> has_failed_ = false;

  std::mutex mutex_;
  std::condition_variable work_available_;
  bool is_stopping_ = false;
  std::optional<Coordinator> coordinator_;
  StateResponders round_responders_;       // Wait for the round in progress.
  StateResponders next_round_responders_;  // Arrived after it started.
  TimePoint round_start_time_;

  std::thread thread_;
};

}  // namespace driftless
