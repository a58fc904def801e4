// Turns a pack into the writes that restore it.
#pragma once

#include "backup/store/object_store.h"
#include "proto/backup_repository.pb.h"

namespace driftless {

// Fails with kInvalidArgument if the filter cannot compare a value of some passage.
[[nodiscard]] Result<proto::BackupPackResponse> read_restore_batches(ObjectStore& store,
                                                                     const proto::BackupPackRequest& request);

struct PackPosition {
  const proto::BackupManifestObject::Shard* shard = nullptr;
  uint32_t pack_index = 0;
};

// Returns all packs of the backup. Those of different shards alternate, so that a restore writes to all
// shards at once. An interrupted restore counts its progress in this order.
std::vector<PackPosition> list_pack_positions(const proto::BackupManifestObject& manifest);

}  // namespace driftless
