// A gateway's lease on its copy of the API keys, and the changes that end other gateways' leases.
#pragma once

#include <string>
#include <vector>

#include "common/concurrency/mutex.h"
#include "gateway/access/key_poller.h"
#include "membership/control_client.h"

namespace driftless {

// The table, even an empty one, is used for kKeyLeaseDuration after it was verified. The controller renews
// the lease. At a start, and while the controller cannot, a read quorum of the nodes does. A change that
// restricts access is acknowledged once a write quorum has it and the older leases have ended. Thread-safe.
class KeyCache {
 public:
  // Gets the names of the gateways that have not confirmed the change. Runs on the loop.
  using ChangeCallback = Callback<void(Result<std::vector<std::string>>)>;

  // Stop loop and control_client before destroying this object.
  KeyCache(std::string own_name, EventLoop& loop, ControlClient& control_client, RpcCredentials credentials);

  // Also starts to renew the lease periodically.
  void register_methods(RpcServer& server);
  void renew_lease();

  void commit_change(proto::KeyTableRequest change, ChangeCallback on_done);

  // Returns read(table), or kUnavailable without a lease.
  template <typename Reader>
  [[nodiscard]] auto read_table(Reader read) const {
    return check_lease().map([&] { return keys_.read_table(read); });
  }

  // Needs no lease, because a member certificate may write without one.
  std::shared_ptr<const WallExclusions> get_wall_exclusions() const {
    return keys_.read_table([](const KeyTable& table) { return table.get_wall_exclusions(); });
  }

  // Whether etcd and the reachable nodes, which may be too few for a lease, have no key.
  bool is_unverified_table_empty() const;

 private:
  Status check_lease() const;
  bool has_keys() const;

  // These run on the loop.
  void fetch_changes(Callback<void(Status)> on_done);
  void verify_with_nodes(const ClusterViewPointer& view);
  void send_change(const proto::KeyTableRequest& change, bool is_restriction, ChangeCallback on_done);
  void announce_restriction(const proto::KeyTableUpdate& update, bool is_repeatable, ChangeCallback on_done);
  void refresh_gateways(AddressesByName gateways, Callback<void(std::vector<std::string>)> on_done);

  const std::string own_name_;
  EventLoop& loop_;
  ControlClient& control_client_;
  KeyReplica& keys_;
  KeyPoller poller_;

  mutable Mutex mutex_;
  TimePoint fetch_time_ GUARDED_BY(mutex_) = Clock::now() - kKeyLeaseDuration;
  // The start of the last poll in which no node had another table.
  TimePoint agreement_time_ GUARDED_BY(mutex_) = Clock::now() - kKeyLeaseDuration;
  std::string poll_failure_ GUARDED_BY(mutex_);
};

}  // namespace driftless
