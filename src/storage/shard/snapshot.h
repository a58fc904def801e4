// Both ends of a copy of a shard's applied state. Private to this module.
#pragma once

#include "storage/shard/store_view.h"

namespace driftless {

// In the order of the transfer, which begins with the packs. The receiver derives Table::kIds from the
// records, and restores its vectors as after any loss.
inline constexpr std::array kSnapshotTables = {Table::kState, Table::kTexts, Table::kRecords};

std::unique_ptr<SnapshotReader> create_snapshot_reader(std::unique_ptr<const PinnedShard> pinned);

// Writes the chunks into a shard that has no rows, up to the last one, and verifies that they are complete.
// Only the packs are synced.
[[nodiscard]] Status write_snapshot_chunks(const Tables& tables, ShardId shard,
                                           Callback<Result<proto::SnapshotChunk>()>& fetch_chunk);

}  // namespace driftless
