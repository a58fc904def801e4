// Keeps in etcd the outcomes of the requests that change walls under an idempotency key, for at least a week.
#pragma once

#include "membership/etcd_client.h"
#include "proto/access.pb.h"

namespace driftless {

// Not thread-safe.
class WallRequestStore {
 public:
  explicit WallRequestStore(EtcdClient& etcd) : etcd_(etcd) {}

  [[nodiscard]] Result<proto::WallRequest::Outcome> read_outcome(const std::string& request_id);
  // Returns the writes that record the request's outcome, if it has one.
  [[nodiscard]] Result<std::vector<EtcdTransaction::Write>> prepare_writes(const proto::WallRequest& request);
  // Call it after a failed transaction, because a restored etcd may lack the lease of the writes.
  void discard_lease() { lease_ = 0; }

 private:
  EtcdClient& etcd_;
  EtcdLease lease_ = 0;
  TimePoint grant_time_;
};

}  // namespace driftless
