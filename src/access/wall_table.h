// A process's copy of the named walls, and its answer to a request that refers to another process's copy. Has
// no I/O. docs/internals/walls.md describes the protocol.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "access/wall_index.h"

namespace driftless {

// A table only advances: a record is replaced only by a later one. Not thread-safe.
class WallTable {
 public:
  const WallIndexPointer& get_index() const { return index_; }
  bool is_empty() const { return digest_history_.empty() && key_walls_.empty(); }

  // Whether record is later than the one of its name here.
  bool lacks_record(const proto::WallRecord& record) const;
  // Stores the walls that are lacking. sender_digests is the sender's list_recent_digests(), or empty.
  void merge_walls(std::span<const NamedWallPointer> walls, std::span<const uint64_t> sender_digests);
  // Ends with the present digest.
  std::vector<uint64_t> list_recent_digests() const;

  // True only if this table has every record, or a later one, of the table whose index had that digest.
  bool includes_state(uint64_t digest) const { return digest == 0 || known_digests_.contains(digest); }
  // Returns the index with that digest if it is one of this table's latest few, and otherwise null.
  const WallIndexPointer* find_recent_index(uint64_t digest) const;

  // Keys with the same filter_text share the result.
  std::shared_ptr<const KeyWall> store_key_wall(std::string filter_text);
  // Returns null for an unknown KeyWall::get_id().
  std::shared_ptr<const KeyWall> find_key_wall(std::string_view id) const;

 private:
  void record_digest(uint64_t digest);

  WallIndexPointer index_ = std::make_shared<const WallIndex>();
  std::deque<WallIndexPointer> previous_indexes_;  // The newest first.
  std::deque<uint64_t> digest_history_;            // The elements of known_digests_, the oldest first.
  absl::flat_hash_set<uint64_t> known_digests_;
  absl::flat_hash_map<std::string, std::shared_ptr<const KeyWall>> key_walls_;
};

}  // namespace driftless
