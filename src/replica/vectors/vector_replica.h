// The vector side of one shard replica: its open spaces, and the paths of writes and scans to them.
#pragma once

#include <condition_variable>

#include "common/concurrency/mutex.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

// Thread-safe. It leaves stored and damaged vectors pending, for the background work of a subclass.
class VectorReplica {
 public:
  VectorReplica(NodeContext& node, std::shared_ptr<ShardStore> store, VectorReplicaHooks hooks);
  virtual ~VectorReplica() = default;

  void set_role(ReplicaRole role);

  // On the primary, before a batch is logged: embeds its texts, compares them with the sender's digests,
  // and keeps the codes for apply(). It computes, and may block for an arbitration, so call it on worker
  // threads, several at once. Errors, none of which may be logged: kDrifted if the sender's digests are
  // wrong, kSpaceMismatch if an open space has none or no space is open yet, kOverloaded while the model
  // is being loaded.
  [[nodiscard]] Status check_digests(const proto::WriteBatch& batch);

  // Takes every result of ShardStore::apply, in order, from one thread at a time. Embeds (about 10 us a
  // passage unless check_digests has), stores and indexes. On return, acquire_snapshot covers the entries.
  virtual void apply(std::span<const AppliedEntry> entries);

  // Never blocks. Refuses unless the space is open and verified. While the
  // layouts are missing, it also refuses if it is offered more queries than it can scan in time.
  // Returns the index as of `position`, or the next later state that is retained, or else the latest.
  [[nodiscard]] tl::expected<VerifiedSnapshot, proto::ExclusionReason> acquire_snapshot(
      SpaceId space, size_t query_count = 0, LogPosition position = kMaxLogPosition) const;
  // The state before each applied entry is retained until this call passes its position.
  void release_snapshots(LogPosition end_position) const;

  // Never reports REPLICA_RECOVERING, which only the log can tell.
  proto::VectorReport get_report() const;
  // See VectorReport. Unlike that field, it does not depend on the cluster version.
  bool has_unrepaired_texts() const;

  // Waits for the background work in progress. Afterwards, neither the store nor the hooks are used.
  virtual void close();

 protected:
  // Holds off close(). Converts to false if the replica is already closed.
  class Activity {
   public:
    explicit Activity(VectorReplica& replica);
    Activity(const Activity&) = delete;
    Activity& operator=(const Activity&) = delete;
    ~Activity();

    explicit operator bool() const { return is_open_; }

   private:
    VectorReplica& replica_;
    bool is_open_;
  };

  ReplicaContext& get_context() const { return *context_; }
  std::vector<std::shared_ptr<SpaceVectors>> list_spaces() const;
  std::shared_ptr<SpaceVectors> find_vectors(SpaceId space) const;

 private:
  void open_space(const proto::SpaceState& state, LogPosition applied_position, Version last_version);

  const std::shared_ptr<ReplicaContext> context_;
  // For readers, which do not hold off close().
  const std::weak_ptr<const ShardStore> store_;
  const decltype(VectorReplicaHooks::hide_rows) hide_rows_;
  mutable Mutex mutex_;  // Never held during I/O.
  std::vector<std::shared_ptr<SpaceVectors>> spaces_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
  size_t activity_count_ GUARDED_BY(mutex_) = 0;  // Calls in progress that use the store or the hooks.
  std::condition_variable idle_condition_;
};

}  // namespace driftless
