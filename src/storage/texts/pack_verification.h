// Ties the text packs to the history of their shard. Private to this module.
//
// A pack of a diverged copy of the cluster has valid checksums. A pack is therefore verified only while its
// file is the one that this replica has written, or has compared with its records. StateRow::kPackStamp
// identifies that file across restarts. Each text of any other file is compared with its record when it is
// read.
#pragma once

#include "storage/tables/row_batch.h"
#include "storage/texts/text_pack.h"

namespace driftless {

// Verifies the packs whose stamps are not stored, which reads all their texts, and stores those stamps.
[[nodiscard]] Status verify_opened_packs(const Tables& tables, ShardId shard, const PackList& packs);

// Unless pack is verified, compares it with the live records. Each text that is missing or differs becomes a
// damaged one, and without any the pack becomes verified. With is_paced, it calls pace_thread(). Thread-safe.
[[nodiscard]] Status verify_pack(const Tables& tables, ShardId shard, const TextPack& pack,
                                 bool is_paced = false);

// Adds nothing unless pack is verified.
void put_pack_stamp(ShardId shard, const TextPack& pack, RowBatch& batch);

// Like TextPack::read_row. In a pack that is not verified, a superseded version counts as purged.
[[nodiscard]] Status read_verified_row(const Tables& tables, ShardId shard, const TextPack& pack,
                                       Version version, std::string& row);

}  // namespace driftless
