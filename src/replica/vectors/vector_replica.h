// The vector side of one shard replica: its embedders, indexes, drift state and repair.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "index/snapshot.h"
#include "proto/drift.pb.h"
#include "proto/search.pb.h"
#include "proto/storage.pb.h"
#include "storage/passage_record.h"

namespace driftless {

// How the vector side reaches the replica's log. Called from background threads, with no lock held.
struct VectorReplicaHooks {
  // Logs the record if this replica is the active primary. Runs the callback once, on any thread, after the
  // record has been applied here or has failed.
  Callback<void(proto::LogRecord, Callback<void(Status)>) const> propose;
  // The stored passages cannot be read, or contradict their own hashes. The replica has to be rebuilt.
  Callback<void(Error) const> on_source_damage;
};

// The log's view of the replica. The vector side needs it for proposals and for repair from peers.
struct ReplicaRole {
  // True for a primary that serves reads. It opens and retires spaces, and backfills digests.
  bool is_primary = false;
  // The RPC addresses of the shard's other replicas.
  std::vector<std::string> peer_addresses;
  // True if the controller has granted a repair, and also while no controller is reachable.
  bool may_repair = true;
};

// Permission to scan one replica in one space.
struct ScanLease {
  IndexSnapshotPointer snapshot;
  uint64_t drift_count = 0;  // Of the replica, when the lease was taken.
};

// Thread-safe. Get one from VectorManager::open_replica.
class VectorReplica {
 public:
  virtual ~VectorReplica() = default;

  virtual void set_role(ReplicaRole role) = 0;

  // On the primary, before a batch is logged: embeds its texts, compares them with the sender's digests,
  // and keeps the codes for apply(). It computes, and may block for an arbitration, so call it on worker
  // threads, several at once. Errors, none of which may be logged: kDrifted if the sender's digests are
  // wrong, kSpaceMismatch if an open space has none or no space is open yet, kOverloaded while the model
  // is being loaded.
  [[nodiscard]] virtual Status check_digests(const proto::WriteBatch& batch) = 0;

  // Takes every result of ShardStore::apply, in order, from one thread at a time. Embeds (about 10 us a
  // passage unless check_digests has), stores and indexes. On return, acquire_lease covers the entries.
  virtual void apply(std::span<const AppliedEntry> entries) = 0;

  // Never blocks. Refuses unless the space is open and verified.
  [[nodiscard]] virtual tl::expected<ScanLease, proto::ExclusionReason> acquire_lease(
      SpaceId space) const = 0;
  // Call it before replying. If it is false, a drift was found during the scan: discard the hits.
  virtual bool is_lease_valid(const ScanLease& lease) const = 0;

  // Never reports REPLICA_RECOVERING, which only the log can tell.
  virtual proto::VectorReport get_report() const = 0;

  // Waits for the background work in progress. Afterwards, neither the store nor the hooks are used.
  virtual void close() = 0;
};

}  // namespace driftless
