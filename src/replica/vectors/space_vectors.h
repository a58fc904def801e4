// The vectors of one replica in one space, and the only path by which they reach the disk and the index.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/concurrency/mutex.h"
#include "drift/monitored_embedder.h"
#include "index/shard_index.h"
#include "replica/vectors/checked_rows.h"
#include "replica/vectors/incident_recorder.h"
#include "replica/vectors/published_vectors.h"
#include "replica/vectors/repair_tracker.h"
#include "replica/vectors/replica_context.h"
#include "replica/vectors/vector_row.h"

namespace driftless {

// Thread-safe.
class SpaceVectors : public std::enable_shared_from_this<SpaceVectors> {
 public:
  SpaceVectors(std::shared_ptr<ReplicaContext> replica, proto::SpaceState space_state,
               LogPosition applied_position, Version last_version);

  SpaceId get_space() const { return index_.get_space(); }
  ReplicaContext& get_replica() const { return *replica_; }
  // Returns a view of the store, or null if the store has already retired this space.
  std::shared_ptr<const ShardView> create_view() const;

  // Returns the replica's embedder: its own after a fault, and otherwise the node's. Null if not loaded.
  std::shared_ptr<MonitoredEmbedder> get_embedder() const;
  // The same, but also null from a drift until the reinstall.
  std::shared_ptr<MonitoredEmbedder> get_trusted_embedder() const;
  // Gives the replica its own instance, which `transform` derives from the current one. Returns it.
  std::shared_ptr<MonitoredEmbedder> transform_embedder(
      absl::FunctionRef<Embedder(const Embedder&)> transform);
  // After a drift, the replica's own embedder is diagnosed, and then replaced by the node's, which has to
  // pass all anchors. Each returns false if its step is not due.
  bool run_diagnosis_step();
  bool run_reinstall_step();

  // Applies each entry as one atomic step of the index. The entries share their embedding and their disk
  // write.
  void apply(std::span<const AppliedEntry> entries);

  // Checks each row against its logged digest, and writes it to the disk and to the index. A row that
  // differs is tagged with its own space and left out of the index, and the replica becomes drifted.
  void store_rows(std::span<const VectorRow> rows, VectorSource source);

  // Writes witnessed vectors to the disk before their digests are logged, so that every replica can then load
  // or copy them. They reach the index only through store_rows.
  void stage_vectors(std::span<const PassageRecord> records, std::span<const EncodedVector> witnessed);

  // See is_row_intact().
  bool is_intact(const PassageRecord& record, const StoredVector* stored) const;
  // Checks these versions again with writes held off, and queues the damaged ones for repair. Returns their
  // number.
  [[nodiscard]] Result<size_t> check_versions(std::span<const Version> versions, Detector detector);

  // Verifies some of the index's attribute tables, and queues the rows of damaged ones for repair.
  void check_next_attribute_tables();
  // Rows are erased by ID, so one whose ID has changed in memory survives its repair and its passage's
  // deletion. If the index has such a surplus row, the node loads its replicas again.
  void check_row_count();
  // The same once a row has failed its checksum, or a deletion mark has changed in the segment that
  // check_number selects.
  void check_segments(size_t check_number);

  void record_drift(const DriftEvidence& evidence);
  // A pending version has a wrong vector on disk. That is a new incident unless one is open.
  void record_damage_on_disk(Version version);
  // Adds replaced vectors to the damage of an incident that record_damage_on_disk opened.
  void count_damage_on_disk(size_t vector_count);
  // Runs `update` under the lock, and publishes the state that results.
  void update_tracker(absl::FunctionRef<void(RepairTracker&)> update);

  PublishedVectors& get_published() const { return *published_; }
  bool is_reported_verified() const { return published_->is_reported_verified(); }

  bool run_index_maintenance(MaintenanceScope scope);
  bool has_heavy_index_job() const { return index_.has_heavy_job(); }
  // Returns the rows without a layout if they are enough to get one, and otherwise zero.
  size_t count_rows_awaiting_layout() const;

 private:
  class Transaction;
  struct EntryPlan;

  bool has_large_restore();
  void index_entry(const EntryPlan& plan, std::span<const CheckedRow> rows);
  bool needs_diagnosis() const EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return own_embedder_ && own_embedder_ != diagnosed_embedder_.lock();
  }
  // The caller takes first_chunk before it locks. Usually that has all rows.
  void index_rows(const RowChunk& first_chunk, std::span<const CheckedRow> later_rows, VectorSource source)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void index_chunk(const RowChunk& chunk, VectorSource source) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void note_damaged_vector(Version version, Detector detector, std::string_view subject)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void discard_row(std::string_view id, Version version, Detector detector, std::string_view subject)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void note_drift(const DriftEvidence& evidence, bool is_found_on_disk = false)
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The index takes no row before this has given it the model's scorer.
  void adopt_model_if_loaded() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns true if the state changed.
  bool publish() EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::shared_ptr<ReplicaContext> replica_;
  const proto::SpaceState space_state_;

  // Taken before mutex_ by store_rows, so that a logged write waits for at most one background thread.
  Mutex background_mutex_;
  mutable Mutex mutex_;  // Serializes the writers of the index. Searches never take it.
  ShardIndex index_;
  RepairTracker tracker_ GUARDED_BY(mutex_);
  std::shared_ptr<MonitoredEmbedder> own_embedder_ GUARDED_BY(mutex_);
  std::weak_ptr<MonitoredEmbedder> diagnosed_embedder_ GUARDED_BY(mutex_);
  bool is_diagnosing_ GUARDED_BY(mutex_) = false;
  IncidentRecorder incident_ GUARDED_BY(mutex_){*replica_, SpaceId{space_state_.space()}};
  uint64_t drift_count_ GUARDED_BY(mutex_) = 0;
  bool is_index_changed_ GUARDED_BY(mutex_) = false;
  // As of the last publish(). The steps that poll it would otherwise each wait for a batch of a restore.
  std::atomic<bool> is_embedder_trusted_ = true;
  const std::shared_ptr<PublishedVectors> published_;
};

}  // namespace driftless
