// Divides the re-embedding of a shard among its replicas, without messages.
//
// For each chunk of versions, the replicas are ranked by rendezvous hashing. All pass over the chunks in
// ascending order, but each postpones a chunk by a fixed lag per rank, and embeds only what no peer can give
// it. Embedding and copying thus overlap, and the share of a slow or lost replica falls to the others.
#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "common/hash.h"

namespace driftless {

struct ChunkRanking {
  // More than a second of repair, which covers the difference between the start times of replicas.
  static constexpr uint64_t kLagChunkCount = 512;

  size_t own_index = 0;  // In the shard's list of members.
  size_t member_count = 1;

  // Returns the members' indexes, the first rank first.
  std::vector<size_t> rank_members(uint64_t chunk_index) const {
    std::vector<size_t> members(member_count);
    std::iota(members.begin(), members.end(), 0);
    std::ranges::sort(members, {}, [&](size_t member) { return hash_bytes("", chunk_index << 8 | member); });
    return members;
  }

  size_t get_own_rank(uint64_t chunk_index) const {
    const std::vector<size_t> members = rank_members(chunk_index);
    return std::ranges::find(members, own_index) - members.begin();
  }
};

}  // namespace driftless
