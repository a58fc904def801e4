// Keeps the API keys in etcd, and serves them to the members.
#pragma once

#include "common/concurrency/thread_pool.h"
#include "membership/etcd_client.h"
#include "rpc/server.h"
#include "security/key_table.h"

namespace driftless {

// Independent of the controller's tenure: every change is a compare-and-swap on the table's revision key.
class KeyStore {
 public:
  // Stop the server's loop before destroying this object.
  KeyStore(EtcdClient& etcd, RpcServer& server);

 private:
  // These run on thread_.
  Result<proto::KeyTableUpdate> handle_request(const proto::KeyTableRequest& request, TimePoint arrival_time);
  Status reload_if_changed();
  Status recover_lost_keys(const proto::KeyTableRequest& request);
  Status commit_keys(std::vector<proto::ApiKey> keys);

  EtcdClient& etcd_;
  KeyTable table_;
  EtcdRevision etcd_revision_ = 0;  // Of the revision key, when table_ was current.
  TimePoint check_time_;            // table_ has every change that was committed before this time.
  // Whether a gateway's verified table has equalled table_, and etcd has been read without a gap since.
  bool is_verified_ = false;
  ThreadPool thread_{"keys", 1};
};

}  // namespace driftless
