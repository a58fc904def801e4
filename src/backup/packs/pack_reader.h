// Reads the blocks of a pack that belong to one backup.
#pragma once

#include <absl/functional/function_ref.h>

#include "backup/store/object_store.h"
#include "common/types.h"
#include "proto/backup_repository.pb.h"

namespace driftless {

// A pack's directory, and the keys that one backup has for it.
struct OpenedPack {
  proto::BackupPackDirectory directory;
  std::vector<std::string> block_keys;  // Empty for a block that the backup lacks.
};

// Downloads only the directory. Fails with kCorruption if that is damaged, or the pack is missing.
[[nodiscard]] Result<OpenedPack> open_pack(ObjectStore& store, const proto::PackReference& reference);

// Returns the value for PackReference.stamp, which is zero before cluster version 2. Fails with kCorruption
// if the pack is missing.
[[nodiscard]] Result<uint64_t> read_pack_stamp(ObjectStore& store, const std::string& name);

// Gets a block whose arrays have matching sizes, and the space of its digests. It may move from the block.
using BlockVisitor = absl::FunctionRef<Status(proto::BackupBlock&, SpaceId)>;

// Fails with kCorruption unless the blocks are intact, and have as many passages as reference says.
[[nodiscard]] Status visit_pack_blocks(ObjectStore& store, const proto::PackReference& reference,
                                       BlockVisitor visit_block);

// A missing index is a kCorruption too.
[[nodiscard]] Result<proto::BackupShardIndex> read_shard_index(ObjectStore& store, const std::string& name);

}  // namespace driftless
