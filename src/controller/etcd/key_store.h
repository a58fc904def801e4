// Keeps the API keys and named walls in etcd, and serves them to the members.
#pragma once

#include <map>

#include "common/concurrency/thread_pool.h"
#include "controller/etcd/wall_request_store.h"
#include "membership/etcd_client.h"
#include "membership/lease_period.h"
#include "rpc/server.h"
#include "security/key_table.h"

namespace driftless {

// Independent of the controller's tenure: every change is a compare-and-swap on the table's revision key.
// A store also writes that key before its first reply, which ends the lease period of any other.
class KeyStore {
 public:
  // Stop the server's loop before destroying this object.
  KeyStore(EtcdClient& etcd, RpcServer& server, ClusterMembership membership);

  // Reads etcd in the background. The active controller calls it periodically, so that its lease period
  // starts early and lasts without requests.
  void schedule_reload();

 private:
  // These run on thread_.
  Result<proto::KeyTableUpdate> handle_request(const proto::KeyTableRequest& request, TimePoint arrival_time);
  Status reload_if_changed();
  // Fails unless etcd holds the cluster of this process. Returns the condition that it still does.
  Result<EtcdTransaction::Condition> check_cluster_record() const;
  Status load_table(EtcdRevision etcd_revision);
  Status recover_lost_records(const proto::KeyTableUpdate& known_records);
  Status change_keys(const proto::KeyTableRequest& request);
  // Returns whether the request has been applied. Fails with kConflict if it has been cancelled, or is now.
  Result<bool> check_wall_request(const proto::WallRequest& request);
  // Fails if another change of one of the request's walls has arrived since its sender read the period.
  Status order_wall_change(const proto::KeyTableRequest& request);
  Status change_voters(const proto::KeyTableRequest& request);
  uint64_t choose_revision() const;
  // Stores keys under a new revision.
  Status commit_keys(std::vector<proto::ApiKey> keys);
  // Stores walls in as many transactions as they need. Those without a revision get a new one. The last
  // transaction also has final_writes.
  Status commit_walls(std::vector<proto::WallRecord> walls,
                      const std::vector<EtcdTransaction::Write>& final_writes = {});
  // Stores the records of update as they are, in one transaction.
  Status commit_records(proto::KeyTableUpdate update, std::vector<EtcdTransaction::Condition> conditions = {},
                        std::vector<EtcdTransaction::Write> writes = {});

  EtcdClient& etcd_;
  const ClusterMembership membership_;
  WallRequestStore wall_requests_{etcd_};
  KeyTable table_;
  EtcdEntry revision_entry_;             // As this store has last written it.
  TimePoint check_time_;                 // table_ has every change that was committed before this time.
  bool has_unconfirmed_commit_ = false;  // etcd may yet apply it, until the revision key changes.
  LeasePeriod period_;
  // The period's age at the latest change of each wall, by the period's ID and the wall's name.
  std::map<std::pair<uint64_t, std::string>, uint64_t> wall_change_ages_ms_;
  ThreadPool thread_{"keys", 1};
};

}  // namespace driftless
