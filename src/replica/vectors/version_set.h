// A set of passage versions that await work, which several threads divide among themselves.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "common/types.h"
#include "replica/vectors/chunk_ranking.h"
#include "storage/shard_store.h"

namespace driftless {

// One bit a version, in chunks. A worker claims a chunk, reads the store without a lock, and then completes
// each version. A version that was inserted or erased in the meantime cannot be completed, because what the
// worker has read may be stale. Not thread-safe.
class VersionSet {
 public:
  static constexpr Version kChunkSize = 1024;

  void insert(Version version);
  void insert_range(VersionRange range);
  void erase(Version version);
  bool contains(Version version) const;
  uint64_t get_size() const { return size_; }
  // True if the set is empty and no claim is outstanding.
  bool is_idle() const { return chunks_.empty(); }

  // Claims the next unclaimed chunk in the ranking's order, cyclically, and returns the range that
  // its versions span.
  std::optional<VersionRange> claim(const ChunkRanking& ranking = {});
  // Returns the versions in a claimed range that can still be completed, in ascending order.
  std::vector<Version> list_claimed(VersionRange range) const;
  // Whether the version is claimed and has not changed since.
  bool is_claimed(Version version) const;
  // Erases the version and returns true, if is_claimed() holds.
  bool complete(Version version);
  // Ends a claim. Versions that were not completed can be claimed again.
  void release(VersionRange range);

 private:
  struct Chunk {
    std::bitset<kChunkSize> members;
    std::bitset<kChunkSize> claimed;  // A subset of members.
    bool is_claimed = false;
  };

  using Chunks = std::map<uint64_t, Chunk>;

  Chunks::iterator find_next_chunk(const ChunkRanking& ranking);

  Chunks chunks_;                             // By version / kChunkSize. Only a claimed chunk can be empty.
  std::vector<uint64_t> next_chunk_indexes_;  // By rank.
  uint64_t size_ = 0;
};

}  // namespace driftless
