// The readers of one shard at a fixed log position. Private to this module.
#pragma once

#include "storage/shard_store.h"
#include "storage/texts/text_store.h"
#include "storage/vectors/vector_store.h"

namespace driftless {

// The caller guarantees that state is the store's, and that no entry is applied during the construction.
struct PinnedShard {
  PinnedShard(const Tables& tables, ShardId shard, proto::ShardState state, const TextStore& texts,
              VectorFiles vector_files)
      : tables(tables),
        shard(shard),
        state(std::move(state)),
        blocks(texts.get_blocks()),
        snapshot(tables, get_stripe(Table::kState, Key(shard).view())),
        packs(texts.get_packs()),
        vector_files(std::move(vector_files)) {}

  const Tables& tables;
  const ShardId shard;
  const proto::ShardState state;
  // Taken in the order in which texts move, so every live text is in one of the three.
  const std::shared_ptr<const BlockList> blocks;
  const PinnedSnapshot snapshot;
  const std::shared_ptr<const PackList> packs;
  const VectorFiles vector_files;
};

std::shared_ptr<const ShardView> create_store_view(std::unique_ptr<const PinnedShard> pinned);

}  // namespace driftless
