// Serves the epoch floors on the replicas of the floor shard. See docs/internals/unfenced-scans.md.
#pragma once

#include <optional>

#include "common/concurrency/token_bucket.h"
#include "placement/floor_shard.h"
#include "replica/replica_host.h"

namespace driftless {

// Used on the loop's thread, except where noted.
class FloorService {
 public:
  FloorService(ReplicaHost& host, EventLoop& loop, Callback<void()> request_heartbeat)
      : host_(host), loop_(loop), request_heartbeat_(std::move(request_heartbeat)) {}

  // Serves ReadFloorsRequest, and starts to call refresh_floors() periodically.
  void register_methods(RpcServer& server);
  // On the primary: publishes the floors that every read returns, and logs those that the controller's view
  // requests.
  void refresh_floors();
  // Thread-safe.
  void add_to_report(proto::MemberReport& report) const;

 private:
  void read_floors(const proto::ReadFloorsRequest& request, Responder<proto::ReadFloorsResponse> respond);
  void publish_floors(const std::optional<proto::EpochFloors>& floors);

  ReplicaHost& host_;
  EventLoop& loop_;
  Callback<void()> request_heartbeat_;
  // The last proposal, until it is applied or has failed.
  std::optional<proto::EpochFloors> proposed_floors_;
  uint64_t proposal_count_ = 0;
  TokenBucket update_budget_{kMaxFloorUpdateBurst};
  mutable Mutex mutex_;
  std::optional<proto::EpochFloors> published_floors_ GUARDED_BY(mutex_);
};

}  // namespace driftless
