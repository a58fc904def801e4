// The role of every other member in one epoch: it makes its log equal to the primary's.
#pragma once

#include <optional>

#include "replication/read_quorum.h"
#include "replication/replica_log.h"

namespace driftless {

class Secondary {
 public:
  // log and quorum must outlive the object.
  Secondary(ReplicaLog& log, ReadQuorum& quorum) : log_(log), quorum_(quorum) {}

  // message must hold an AppendRequest from this epoch's primary. Returns false if the replica lacks an
  // entry that the primary has trimmed, and therefore needs a snapshot.
  [[nodiscard]] bool receive_request(proto::ReplicationMessage& message);

  void request_response() { is_response_due_ = true; }
  // Causes no response, because the primary probes a silent member.
  void on_apply_queue_advanced() { has_apply_queue_advanced_ = true; }
  // Returns a response if one was requested, or if a position has advanced since the last one.
  std::optional<proto::AppendResponse> take_response(LogPosition synced_position,
                                                     LogPosition applied_position,
                                                     LogPosition visible_position);

  LogPosition get_trimmable_position() const { return trimmable_position_; }

 private:
  bool contains_point(LogPoint point) const;
  void reject_request(const proto::AppendRequest& request);
  void append_entries(proto::AppendRequest& request);

  ReplicaLog& log_;
  ReadQuorum& quorum_;
  // The log equals the primary's up to here.
  LogPosition matched_position_{};
  LogPosition trimmable_position_{};

  bool is_response_due_ = false;
  bool has_apply_queue_advanced_ = false;  // Since the last response.
  std::optional<proto::AppendRejection> rejection_;
  // The values in the last response.
  LogPosition reported_durable_position_{};
  LogPosition reported_applied_position_{};
  LogPosition reported_synced_position_{};
  LogPosition reported_visible_position_{};
  LogPosition reported_committed_position_{};
};

}  // namespace driftless
