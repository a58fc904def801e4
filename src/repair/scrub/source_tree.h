// A Merkle tree over the passage records of one replica, which replicas compare at equal log positions.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <optional>

#include "storage/passage_record.h"
#include "storage/shard_store.h"

namespace driftless {

// A node's hash is the sum of the hashes of the live records in its version range. So a write updates one
// path without reading other records, and the records that exist at start-up can be added later, in any
// order. Not thread-safe.
class SourceTree {
 public:
  static constexpr uint32_t kFanOutBits = 4;
  static constexpr uint32_t kLeafBits = 6;
  // The 16 nodes of the top level cover 2^38 versions.
  static constexpr uint32_t kLevelCount = 8;
  // The number of recent leaf updates that can be undone.
  static constexpr size_t kMaxJournalLength = 4096;

  using Siblings = std::array<uint64_t, size_t{1} << kFanOutBits>;

  explicit SourceTree(LogPosition position) : position_(position), oldest_position_(position) {}

  // Sums the hashes of records by leaf, which needs no tree.
  class LeafSums {
   public:
    void add_record(const PassageRecord& record);
    size_t get_record_count() const { return record_count_; }

   private:
    friend class SourceTree;
    std::vector<std::pair<uint64_t, uint64_t>> sums_;  // A leaf, and its addend.
    size_t record_count_ = 0;
  };

  // Adds records that were live at the constructor's position.
  void add_initial_records(const LeafSums& records);
  // Takes the entries after that position, in order.
  void apply(const AppliedEntry& entry);
  LogPosition get_position() const { return position_; }

  // Returns the hashes of the nodes from first_index on, as they were at `position`. Returns nothing if
  // that is in the future or no longer in the journal, or if the level does not exist.
  std::optional<Siblings> get_hashes(LogPosition position, uint32_t level, uint64_t first_index) const;

  static VersionRange get_leaf_range(uint64_t leaf) { return {leaf << kLeafBits, (leaf + 1) << kLeafBits}; }

 private:
  struct LeafUpdate {
    LogPosition position{};
    uint64_t leaf = 0;
    uint64_t addend = 0;
  };

  void add_to_path(uint64_t leaf, uint64_t addend);

  std::array<absl::flat_hash_map<uint64_t, uint64_t>, kLevelCount> levels_;  // Without nodes that are zero.
  std::deque<LeafUpdate> journal_;  // Every update after oldest_position_.
  LogPosition position_;
  LogPosition oldest_position_;
};

}  // namespace driftless
