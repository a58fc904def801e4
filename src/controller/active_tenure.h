// Drives a Coordinator with etcd, RPC and time, for as long as this controller is the active one.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>
#include <vector>

#include "common/concurrency/mutex.h"
#include "controller/controller_options.h"
#include "controller/coordinator/coordinator.h"
#include "controller/etcd/record_store.h"
#include "controller/planning/command_tickets.h"
#include "proto/admin.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace driftless {

class MigrationDriver;

// Turns an operator's request into a decision, which may be empty, or refuses it.
using Command = Callback<Result<Decision>(const ClusterModel&)>;

// Fails if data_directory has joined another cluster than stored_cluster_id, which is empty if etcd has none.
[[nodiscard]] Status check_stored_cluster_id(const std::filesystem::path& data_directory,
                                             const std::string& stored_cluster_id);

// Thread-safe. Its own thread loads the records and then commits one decision at a time. Until the records
// are loaded, and after a failure, requests are refused with kNotPrimary.
class ActiveTenure {
 public:
  // initial_model becomes the reference if etcd holds no cluster yet. The references must outlive stop().
  // See CoordinatorOptions for failed_zone.
  ActiveTenure(const ControllerOptions& options, const proto::ModelReference& initial_model, EtcdClient& etcd,
               const ElectionResult& election, RpcClient& rpc, std::string failed_zone);
  ~ActiveTenure() { stop(); }

  [[nodiscard]] Result<proto::HeartbeatResponse> handle_heartbeat(const proto::HeartbeatRequest& request);

  // Responds after the members have sent fresh reports, or with the reports at hand after 200 ms, or after
  // 400 ms if a node has not answered. The replicas of such a node are unverified.
  void request_cluster_state(Responder<proto::ClusterStateResponse> respond);

  // Responds with the ticket for a command on the node, or on the model if node is empty.
  void request_command_ticket(const std::string& node, Responder<proto::CommandResponse> respond);

  // Plans the command between two other decisions if its ticket is still valid, and responds once it has
  // committed. After kUnavailable it may have committed or not.
  void submit_command(proto::CommandTicket ticket, Command command,
                      Responder<proto::CommandResponse> respond);

  [[nodiscard]] Result<proto::IncidentListResponse> list_incidents(const proto::IncidentListRequest& request);

  // Call it periodically on the thread that handles heartbeats. See Coordinator::advance_time.
  void advance_time(Duration elapsed);

  // Has one element for each of ControllerOptions::etcd_urls.
  void set_etcd_liveness(const std::vector<bool>& is_alive);
  void set_etcd_alarms(std::set<std::string> alarms);

  // Whether etcd has failed or refused a transaction, which ends the tenure.
  bool has_failed() const { return has_failed_; }
  // Whether the records were readable, and of this controller's cluster.
  bool has_loaded_records() const { return has_loaded_records_; }
  // Rises many times a second, unless the tenure's thread or the caller of advance_time() is blocked.
  uint64_t get_iteration_count() const { return iteration_count_; }

  // Waits for the transaction in progress.
  void stop();

 private:
  using StateResponders = std::vector<Responder<proto::ClusterStateResponse>>;

  struct QueuedCommand {
    // Null in a request for a ticket, of which only the node is then set.
    Command plan;
    proto::CommandTicket ticket;
    Responder<proto::CommandResponse> respond;
  };

  void enqueue_command(QueuedCommand command);
  Status load_records();
  Result<proto::StoredRecord> create_cluster();
  Status commit_decisions();

  // These release lock while they wait for etcd.
  Status commit_decision(const Decision& decision, std::unique_lock<std::mutex>& lock)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status run_next_command(std::unique_lock<std::mutex>& lock) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void compact_history(std::unique_lock<std::mutex>& lock) EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  void handle_coordinator_change() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void advance_round() EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ControllerOptions& options_;
  const proto::ModelReference& initial_model_;
  RpcClient& rpc_;
  const std::string address_;
  const std::string failed_zone_;
  const std::shared_ptr<MigrationDriver> migration_;
  RecordStore store_;  // Used by thread_ only.
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> has_loaded_records_ = false;
  std::atomic<uint64_t> iteration_count_ = 0;

  Mutex mutex_;
  std::condition_variable work_available_;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::optional<Coordinator> coordinator_ GUARDED_BY(mutex_);
  StateResponders round_responders_ GUARDED_BY(mutex_);       // Wait for the round in progress.
  StateResponders next_round_responders_ GUARDED_BY(mutex_);  // Arrived after it started.
  TimePoint round_start_time_ GUARDED_BY(mutex_);
  std::deque<QueuedCommand> commands_ GUARDED_BY(mutex_);
  CommandTickets tickets_ GUARDED_BY(mutex_);
  TimePoint next_metrics_time_ GUARDED_BY(mutex_);
  TimePoint next_compaction_time_ GUARDED_BY(mutex_);

  std::thread thread_;
};

}  // namespace driftless
