// Reduces a member's complete reports to what the controller does not have yet.
#pragma once

#include <map>
#include <string>

#include "common/types.h"
#include "proto/control.pb.h"

namespace driftless {

class ReportEncoder {
 public:
  // Returns the next heartbeat, with its sequence, base_sequence, report and closed_shards set. It is
  // complete unless the previous heartbeat was acknowledged.
  proto::HeartbeatRequest encode_report(proto::MemberReport report);

  // Records that the controller has applied the last heartbeat.
  void acknowledge_heartbeat() { is_acknowledged_ = true; }

 private:
  uint64_t sequence_ = 0;
  bool is_acknowledged_ = false;
  std::map<ShardId, std::string> sent_replicas_;  // Serialized, by shard.
};

}  // namespace driftless
