// The ShardStore on the node's tables. Private to this module.
#pragma once

#include "storage/shard_store.h"
#include "storage/tables/tables.h"

namespace driftless {

[[nodiscard]] Result<std::shared_ptr<ShardStore>> open_table_shard_store(const Tables& tables, ShardId shard);

}  // namespace driftless
