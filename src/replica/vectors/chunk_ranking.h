// Divides the re-embedding of a shard among its replicas, without messages.
//
// For each run of chunks of versions, the replicas are ranked in rotation. All pass over the chunks in
// ascending order, but each postpones a chunk by a fixed lag per rank, and embeds only what no peer can give
// it. Embedding and copying thus overlap, and the share of a slow or lost replica falls to the others.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

namespace driftless {

struct ChunkRanking {
  // More than a second of repair, which covers the difference between the start times of replicas.
  static constexpr uint64_t kLagChunkCount = 512;
  // Adjacent chunks share a ranking, so that a replica reads its texts and frees its old vectors in ranges of
  // megabytes. See journal/repair-waits.md.
  static constexpr uint64_t kRunChunkCount = 32;

  size_t own_index = 0;  // In the shard's list of members.
  size_t member_count = 1;

  // Returns the members' indexes, the first rank first.
  std::vector<size_t> rank_members(uint64_t chunk_index) const {
    std::vector<size_t> members(member_count);
    std::iota(members.begin(), members.end(), 0);
    const uint64_t run_index = chunk_index / kRunChunkCount;
    std::ranges::rotate(members, members.begin() + static_cast<ptrdiff_t>(run_index % member_count));
    // Two members then split the runs of a lost one.
    if (run_index / member_count % 2 == 1) {
      std::reverse(members.begin() + 1, members.end());
    }
    return members;
  }

  size_t get_own_rank(uint64_t chunk_index) const {
    const std::vector<size_t> members = rank_members(chunk_index);
    return std::ranges::find(members, own_index) - members.begin();
  }
};

}  // namespace driftless
