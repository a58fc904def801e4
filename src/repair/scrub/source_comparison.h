// Anti-entropy for passage records: finds a replica whose records differ from those that the log produced.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>

#include "common/concurrency/mutex.h"
#include "repair/scrub/source_tree.h"
#include "replica/vectors/replica_context.h"

namespace driftless {

// Vectors are checked against the records' digests, so this check completes the chain from the log to the
// index. Records are never merged between replicas, which could resurrect a delete: a replica that differs
// from a majority of the shard is rebuilt, and without a majority the differing replicas wait. Thread-safe.
class SourceComparison {
 public:
  // No apply may be in progress.
  explicit SourceComparison(ReplicaContext& replica);

  void apply(std::span<const AppliedEntry> entries);

  // A restore reads all records too, and spares run_build_step() those that no write has changed. `records`
  // must be all that `view` has in `range`.
  void add_restored_records(const ShardView& view, VersionRange range, const SourceTree::LeafSums& records);
  bool is_tree_complete() const { return is_tree_complete_; }
  // Adds the next records that existed at start-up to the tree. Returns false if none is due.
  bool run_build_step();
  // Compares the tree with those of the other replicas, once per scrub period. Blocks on their replies.
  // Returns false if no comparison is due.
  bool run_comparison_step();

  // Answers a peer.
  [[nodiscard]] Result<proto::SourceTreeResponse> get_hashes(const proto::SourceTreeRequest& request) const;

  // Releases the store.
  void close();

 private:
  struct Difference {
    VersionRange range;  // The first leaf that differs, or all versions if the peer stopped replying.
    std::vector<uint64_t> peer_roots;
  };

  // Of the initial records among VersionSet::kChunkSize versions.
  enum class ChunkState : uint8_t { kMissing, kChanged, kAdded };

  // Marks the chunk as added.
  std::optional<size_t> take_due_chunk() EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  Status add_chunk(size_t chunk) EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  void defer_build() const;
  ComparisonResult compare_with_peers(const ReplicaRole& role, LogPosition position)
      EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Sets has_vote unless the peer is an unconfirmed copy.
  Result<std::optional<Difference>> find_difference(const std::string& address,
                                                    proto::SourceTreeRequest request, Duration timeout,
                                                    bool& has_vote) const;
  [[nodiscard]] Result<proto::SourceTreeResponse> read_hashes(const proto::SourceTreeRequest& request) const;

  ReplicaContext& replica_;

  Mutex step_mutex_;
  std::shared_ptr<const ShardView> initial_view_ GUARDED_BY(step_mutex_);  // Null once the tree is complete.
  const Version initial_end_;
  const bool is_large_;
  TimePoint next_comparison_time_ GUARDED_BY(step_mutex_){};
  std::optional<LogPosition> comparison_position_ GUARDED_BY(step_mutex_);
  // Of the last comparison.
  ComparisonResult result_ GUARDED_BY(step_mutex_) = ComparisonResult::kInconclusive;
  Epoch compared_epoch_ GUARDED_BY(step_mutex_){};
  bool has_timed_out_ GUARDED_BY(step_mutex_) = false;
  // The addresses of the peers whose last reply differed.
  std::set<std::string> differing_peers_ GUARDED_BY(step_mutex_);
  mutable std::atomic<bool> has_peer_found_difference_ = false;

  mutable Mutex tree_mutex_;
  SourceTree tree_ GUARDED_BY(tree_mutex_);
  std::vector<ChunkState> chunks_ GUARDED_BY(tree_mutex_);
  size_t added_chunk_count_ GUARDED_BY(tree_mutex_) = 0;
  uint64_t initial_record_count_ GUARDED_BY(tree_mutex_) = 0;
  std::atomic<bool> is_tree_complete_ = false;
};

}  // namespace driftless
