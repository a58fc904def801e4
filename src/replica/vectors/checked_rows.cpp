#include "replica/vectors/checked_rows.h"

#include <spdlog/spdlog.h>

#include "common/hash.h"
#include "common/metrics.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

constexpr size_t kMaxChunkAttributeBytes = size_t{16} << 20;

void count_stored_vectors(VectorSource source, size_t row_count) {
  static const auto counters = [] {
    std::vector<prometheus::Counter*> by_source;
    for (const char* name : {"write", "disk", "reembedded", "copied", "rewrite"}) {
      by_source.push_back(&get_counter("indexed_vectors_total",
                                       "Vectors checked against their logged digests.", {{"source", name}}));
    }
    return by_source;
  }();
  counters.at(to_underlying(source))->Increment(static_cast<double>(row_count));
}

}  // namespace

CheckedRows check_and_write_rows(ReplicaContext& replica, SpaceId space, std::span<const VectorRow> rows,
                                 VectorSource source) {
  CheckedRows checked;
  checked.reserve(rows.size());
  std::vector<StoredVector> vectors;
  vectors.reserve(source == VectorSource::kDisk ? 0 : rows.size());
  for (const VectorRow& row : rows) {
    const bool matches = compute_vector_digest(row.vector) == row.record->find_digest(space);
    checked.push_back({&row, matches});
    if (source != VectorSource::kDisk) {
      vectors.push_back({row.record->version, matches ? space : row.measured_space, row.vector});
    }
  }
  count_stored_vectors(source, rows.size());
  write_vectors(replica, space, vectors);
  return checked;
}

RowChunk take_row_chunk(std::span<const CheckedRow>& rows) {
  RowChunk chunk;
  chunk.rows.reserve(rows.size());
  std::vector<RowAttributesPointer> attributes;
  attributes.reserve(rows.size());
  const PassageRecord* previous = nullptr;
  for (size_t size_bytes = 0; !rows.empty(); rows = rows.subspan(1)) {
    CheckedRow checked = rows.front();
    if (checked.matches_digest) {
      const PassageRecord& record = *checked.row->record;
      if (previous != nullptr && previous->metadata == record.metadata &&
          have_same_document(previous->id, record.id)) {
        checked.attributes = attributes.back();
      } else {
        checked.attributes =
            std::make_shared<const RowAttributes>(extract_passage_attributes(record.id, record.metadata));
        size_bytes += estimate_size_bytes(*checked.attributes);
        if (previous != nullptr && size_bytes > kMaxChunkAttributeBytes) {
          break;
        }
      }
      attributes.push_back(checked.attributes);
      previous = &record;
    }
    chunk.rows.push_back(std::move(checked));
  }
  chunk.attributes = AttributeBatch::build_if_suitable(attributes);
  return chunk;
}

void write_vectors(ReplicaContext& replica, SpaceId space, std::span<const StoredVector> vectors) {
  if (const Status status = vectors.empty() ? Status() : replica.store->write_vectors(space, vectors);
      !status) {
    spdlog::error("shard {}: cannot store {} vectors: {}", to_underlying(replica.shard), vectors.size(),
                  status.error().message);
  }
}

}  // namespace driftless
