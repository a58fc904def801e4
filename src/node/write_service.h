// Serves WriteRequest: checks the witness's digests, logs the batch, and replies once it is applied.
#pragma once

#include "common/random_id.h"
#include "node/bulk_admission.h"
#include "node/changes/change_runner.h"
#include "node/document_reservations.h"
#include "node/write_window.h"
#include "replica/io/write_batcher.h"
#include "replica/replica_host.h"
#include "replication/write_sequencer.h"

namespace driftless {

// Used on the loop's thread, except for stop(). Writes are logged in ticket order.
class WriteService {
 public:
  WriteService(ReplicaHost& host, EventLoop& loop, ChangeRunner& change_runner, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop() {
    bulk_check_pool_.stop();
    check_pool_.stop();
  }

 private:
  struct ShardWrites {
    WriteSequencer sequencer{TicketNumber{generate_random_id() / 2}};
    size_t pending_bytes = 0;
    bool has_timer = false;
  };

  // Fails unless this node is the shard's primary.
  [[nodiscard]] Result<ReplicaDriver*> find_primary(ShardId shard) const;
  [[nodiscard]] Result<proto::WriteTicket> issue_ticket(const proto::WriteTicketRequest& request);
  void queue_ticket_request(const proto::WriteTicketRequest& request, Responder<proto::WriteTicket> respond);
  void finish_window_write(ShardId shard, TicketNumber ticket, bool is_applied);
  void decide_ticket_requests();
  bool claim_ticket(const proto::WriteTicket& ticket);
  // Runs action when the earlier tickets are done. The ticket must be claimed.
  void finish_ticket(const proto::WriteTicket& ticket, Callback<void()> action);
  void run_ready_actions(ShardWrites& writes);
  [[nodiscard]] Result<ReplicaDataPointer> admit_write(const proto::WriteRequest& request);
  void handle_write(proto::WriteRequest request, Responder<proto::WriteResponse> respond);
  void propose_write(const proto::WriteTicket& ticket, Result<std::string> payload, TimePoint deadline,
                     WriteCallback on_applied);

  ReplicaHost& host_;
  EventLoop& loop_;
  ChangeRunner& change_runner_;
  size_t pending_bytes_ = 0;  // Of the requests that have no reply yet.
  std::map<ShardId, ShardWrites> shards_;
  DocumentReservations reservations_;
  WriteWindow window_;
  bool has_window_timer_ = false;
  BulkAdmission bulk_admission_{Pacer::get_instance()};
  ThreadPool check_pool_;
  WriteBatcher batcher_{loop_, check_pool_, {}};
  // For large writes. Its threads wait for their admission, which must not delay small writes.
  ThreadPool bulk_check_pool_;
};

}  // namespace driftless
