// Reads and changes the durable state on behalf of one tenure.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "controller/etcd/election.h"
#include "controller/planning/decision.h"
#include "membership/etcd_client.h"

namespace driftless {

// Not thread-safe. Every method blocks.
class RecordStore {
 public:
  // election is the win that began this tenure.
  RecordStore(EtcdClient& etcd, const ElectionResult& election)
      : etcd_(etcd), leader_revision_(election.revision), leader_lease_(election.lease) {}

  // Returns every record, the cluster record first.
  [[nodiscard]] Result<std::vector<proto::StoredRecord>> load_records();

  // Succeeds only if neither the leader key nor one of the decision's keys has changed since this store read
  // or wrote it. It retries for 3 s, which outlasts an election in etcd, and commits at most once.
  // After an error the tenure must end: the next one rewrites the leader key before it loads, so
  // a transaction that is still under way either precedes that load or fails.
  [[nodiscard]] Status commit(const Decision& decision);

  // Call it periodically. Discards etcd's history from before the previous call, which bounds the size of its
  // database. The first call keeps kInheritedRevisionCount revisions, so that short tenures compact too.
  // The current values are never affected.
  [[nodiscard]] Status compact_history();

 private:
  static constexpr EtcdRevision kInheritedRevisionCount = 1000;

  // The last write of the transaction must be that of kLastDecisionKey.
  Result<EtcdRevision> commit_with_retries(const EtcdTransaction& transaction);

  EtcdClient& etcd_;
  const EtcdRevision leader_revision_;
  const EtcdLease leader_lease_;
  EtcdRevision last_revision_ = leader_revision_;
  EtcdRevision compactable_revision_ = std::max<EtcdRevision>(0, leader_revision_ - kInheritedRevisionCount);
  EtcdRevision compacted_revision_ = 0;
  std::map<std::string, EtcdRevision> revisions_;
};

}  // namespace driftless
