// The reads by which a primary carries out the tasks of protocol.h. They block on the disk.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <map>

#include "migration/moves/protocol.h"
#include "storage/shard_store.h"

namespace driftless {

// Collects the copies for all destinations. Those of several source shards share a batch, because a node with
// many small shards would otherwise log an entry for each pair of shards.
class CopyBatches {
 public:
  explicit CopyBatches(Version version_floor) : version_floor_(version_floor) {}

  void add_copy(ShardId destination, PassageRecord record, std::string text);
  bool is_full() const;
  std::vector<proto::MigrationCopyRequest> take_requests();

 private:
  struct OpenBatch {
    proto::WriteBatch write;
    size_t size_bytes = 0;
  };

  void close_batch(ShardId destination, OpenBatch& batch);

  const Version version_floor_;
  // By destination and by the spaces in which the passages have digests.
  std::map<std::pair<ShardId, std::vector<uint64_t>>, OpenBatch> open_batches_;
  std::vector<proto::MigrationCopyRequest> requests_;
  size_t size_bytes_ = 0;
};

// Adds the passages that move, from state.copied_version on, until batches is full. Returns the version up to
// which it has read. If it fails on a text, it adds the IDs of some passages with unreadable texts to
// damaged_ids.
[[nodiscard]] Result<Version> read_copies(ShardId shard, const ShardView& view,
                                          const proto::MigrationState& state, CopyBatches& batches,
                                          std::vector<std::string>& damaged_ids);

// Reads all records, unless is_cancelled is set.
[[nodiscard]] Result<proto::ShardCensus> take_census(ShardId shard, const ShardView& view,
                                                     const proto::MigrationState& state,
                                                     const std::atomic<bool>& is_cancelled);

// Fills sweep with the passages after its after_version.
[[nodiscard]] Status read_sweep(ShardId shard, const ShardView& view, const proto::MigrationState& state,
                                const absl::flat_hash_set<uint64_t>& unfinished_document_hashes,
                                proto::MigrationStep::Sweep& sweep);

}  // namespace driftless
