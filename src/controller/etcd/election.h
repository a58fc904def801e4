// Chooses the active controller through one leased etcd key.
#pragma once

#include <functional>

#include "membership/etcd_client.h"
#include "proto/controller.pb.h"

namespace driftless {

struct ElectionResult {
  proto::LeaderRecord leader;
  // Of the leader key. Together they identify the tenure, and all of the tenure's transactions compare them.
  // A restored etcd uses its revisions again, but not its lease IDs.
  EtcdRevision revision = 0;
  EtcdLease lease = 0;  // Zero unless has_won.
  bool has_won = false;
};

// The lease's expiry only limits how long a dead controller holds the key; safety comes from comparing the
// key's revision and lease. Not thread-safe. Every method blocks.
class Election {
 public:
  // Receives the ID of the cluster in etcd, or an empty string. After an error the key is not written.
  using ClusterCheck = std::function<Status(const std::string&)>;

  Election(EtcdClient& etcd, proto::LeaderRecord candidate, ClusterCheck check_cluster = nullptr)
      : etcd_(etcd), candidate_(std::move(candidate)), check_cluster_(std::move(check_cluster)) {}

  // Writes the key if it is absent, if it names this controller, as after a restart, or if it still has
  // deposed_revision. Each win is a new tenure, which fences the transactions of all earlier ones.
  [[nodiscard]] Result<ElectionResult> run_campaign(EtcdRevision deposed_revision = 0);

  // Call it several times a second after a win. Fails with kNotPrimary if the tenure is over. Any other error
  // leaves that open.
  [[nodiscard]] Status renew_tenure();

  // Deletes the key, if this controller holds it, so that another takes over at once.
  [[nodiscard]] Status resign_tenure();

 private:
  EtcdClient& etcd_;
  const proto::LeaderRecord candidate_;
  const ClusterCheck check_cluster_;
  EtcdLease lease_ = 0;
  EtcdRevision won_revision_ = 0;
};

}  // namespace driftless
