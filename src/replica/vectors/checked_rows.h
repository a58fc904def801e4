// The part of storing vectors that needs no lock: the digest check, the disk write and the metadata.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "index/shard_index.h"
#include "replica/vectors/replica_context.h"
#include "replica/vectors/vector_row.h"

namespace driftless {

struct CheckedRow {
  PreparedRow prepare_for_index() const {
    return {row->record->id,
            {row->record->version, row->record->get_indexed_text_digest()},
            row->vector,
            attributes};
  }

  const VectorRow* row = nullptr;
  bool matches_digest = false;
  RowAttributesPointer attributes;
};
using CheckedRows = std::vector<CheckedRow>;

// Compares each row with its logged digest. Unless the rows come from the disk, it writes them there, and
// tags those that differ with their own space.
CheckedRows check_and_write_rows(ReplicaContext& replica, SpaceId space, std::span<const VectorRow> rows,
                                 VectorSource source);

// Successive rows, of which those that match their digests have attributes.
struct RowChunk {
  CheckedRows rows;
  std::optional<AttributeBatch> attributes;  // Of exactly the rows that have attributes.
};

// Removes the first rows, and at least one, from rows. Attributes can take many times the bytes of their
// metadata, so their size limits the chunk.
RowChunk take_row_chunk(std::span<const CheckedRow>& rows);

// Only logs a failure: the index stays right without the disk, and the scrub writes missing vectors later.
void write_vectors(ReplicaContext& replica, SpaceId space, std::span<const StoredVector> vectors);

}  // namespace driftless
