// Reads passages of any shards of a node by their versions, in the order that is fastest.
//
// It needs no fence, because a version names the same committed passage on every replica, forever.
#pragma once

#include "replica/replica_host.h"

namespace driftless {

// For reserving buffers.
inline constexpr size_t kTypicalPassageBytes = 1024;

// Passages are indexed in the order of their addition. Not thread-safe.
class PassageReader {
 public:
  explicit PassageReader(const ReplicaHost& host) : host_(host) {}

  void add_passage(ShardId shard, Version version) {
    passages_.push_back({shard, version, passages_.size()});
  }

  // Visits the passages that need no disk read. Returns true if none remains.
  bool visit_cached_passages(PassageRowVisitor visitor);
  // Visits the remaining passages that this node has, with all disk reads in flight at once.
  [[nodiscard]] Status visit_remaining_passages(PassageRowVisitor visitor);

 private:
  struct Passage {
    ShardId shard{};
    Version version = 0;
    size_t index = 0;

    auto operator<=>(const Passage&) const = default;
  };

  const ReplicaHost& host_;
  std::vector<Passage> passages_;  // Those not visited yet.
};

}  // namespace driftless
