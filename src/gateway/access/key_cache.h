// A gateway's lease on its copy of the API keys. docs/internals/key-lease.md explains why it is safe.
#pragma once

#include <optional>
#include <string>

#include "access/wall_guard.h"
#include "common/concurrency/mutex.h"
#include "gateway/access/key_voter_updater.h"

namespace driftless {

// The table, even an empty one, is used for kKeyLeaseDuration after it was verified. The controller renews
// the lease. At a start, and while the controller cannot, a read quorum of the nodes does. Thread-safe.
class KeyCache {
 public:
  // Stop loop and control_client before destroying this object.
  KeyCache(std::string own_name, EventLoop& loop, ControlClient& control_client, RpcCredentials credentials);

  // Call it with every view, in order. The first one starts the renewals.
  void apply_view(ClusterViewPointer view);

  // See ControlClient::check_cluster. check_lease() includes it.
  [[nodiscard]] Status check_cluster() const;
  [[nodiscard]] Status check_lease() const;

  // Returns read(table), or kUnavailable without a lease.
  template <typename Reader>
  [[nodiscard]] auto read_table(Reader read) const {
    return check_lease().map([&] { return keys_.read_table(read); });
  }

  // These need no lease, and may therefore be outdated.
  AllWalls get_walls() const;
  WallIndexPointer get_named_walls() const;

  // Whether etcd and the reachable nodes, which may be too few for a lease, have no key.
  bool is_unverified_table_empty() const;

  EventLoop& get_loop() { return loop_; }
  KeyReplica& get_replica() { return keys_; }

  // Use these two on the loop.
  KeyPoller& get_poller() { return poller_; }
  // Makes the table equal to the controller's, and renews the lease. Fails unless that table is verified.
  Task<Result<proto::KeyLeasePeriod>> verify_with_controller(bool lists_holders);

 private:
  // The monotonic clock stops while a machine is suspended, and the wall clock can be set back.
  struct Timestamp {
    TimePoint monotonic_time = Clock::now();
    std::chrono::system_clock::time_point wall_time = std::chrono::system_clock::now();
    // ClusterMembership::get_observed_key_revision at that time.
    uint64_t observed_key_revision = 0;

    Duration get_age() const;
  };

  Timestamp make_timestamp() const;
  // Duration::max() before the first renewal, and once a peer has shown that the lease has missed a change.
  Duration get_lease_age() const;
  void record_renewal(const Timestamp& start_time);
  Error make_lease_error() const;

  // These run on the loop.
  void start_renewal();
  Task<> renew_with_controller();
  Task<> renew_with_nodes();
  Task<> update_voters();

  const std::string own_name_;
  const ControlClient& control_client_;
  const ClusterMembership membership_;
  EventLoop& loop_;
  KeyReplica& keys_;
  KeyPoller poller_;
  KeyVoterUpdater voter_updater_{keys_, poller_};
  bool has_view_ = false;
  bool is_calling_controller_ = false;

  mutable Mutex mutex_;
  std::optional<Timestamp> renewal_time_ GUARDED_BY(mutex_);
  TimePoint fetch_time_ GUARDED_BY(mutex_) = Clock::now() - kKeyLeaseDuration;
  // The start of the last poll in which no node had another table.
  TimePoint agreement_time_ GUARDED_BY(mutex_) = Clock::now() - kKeyLeaseDuration;
  std::string poll_failure_ GUARDED_BY(mutex_);
};

}  // namespace driftless
