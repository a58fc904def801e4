// Copies one half of a shard to its child, through the child's log. See docs/internals/splits.md.
#pragma once

#include <functional>
#include <optional>

#include "common/result.h"
#include "proto/shard_import.pb.h"

namespace driftless {

class ShardStore;

struct ShardCopyOptions {
  // Whether the child holds the routing key with this hash.
  std::function<bool(uint64_t routing_hash)> covers_hash;
  // One of the two children reports the counts of the parent's changes by filter.
  bool inherits_counts = false;
  // These two bound the work of one import.
  size_t max_import_bytes = size_t{256} << 10;
  size_t max_version_count = 16384;
};

// Computes the difference between two stores of one node. It stores nothing: a new one compares everything,
// and then follows the parent's changes. Not thread-safe. The stores must outlive it.
class ShardCopier {
 public:
  virtual ~ShardCopier() = default;

  // Returns the next entry of the child's log, or nothing. Blocks. Call it again only once the child has
  // applied that entry. After a failure of either step, continue with a new copier.
  [[nodiscard]] virtual Result<std::optional<proto::ShardImport>> plan_import() = 0;
  // Whether the last call has left no work, apart from the parent's later writes.
  virtual bool is_caught_up() const = 0;
};

// Returns an import that deletes some of the passages of a retired shard. first_version is a cursor.
[[nodiscard]] Result<proto::ShardImport> plan_clearing_import(const ShardStore& store,
                                                              uint64_t& first_version);

}  // namespace driftless
