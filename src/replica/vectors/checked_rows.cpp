#include "replica/vectors/checked_rows.h"

#include <spdlog/spdlog.h>

#include "common/hash.h"
#include "common/metrics.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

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

void extract_row_attributes(CheckedRows& rows) {
  const CheckedRow* previous = nullptr;
  for (CheckedRow& checked : rows) {
    if (checked.matches_digest) {
      const PassageRecord& record = *checked.row->record;
      checked.attributes =
          previous != nullptr && previous->row->record->metadata == record.metadata &&
                  have_same_document(previous->row->record->id, record.id)
              ? previous->attributes
              : std::make_shared<const RowAttributes>(extract_passage_attributes(record.id, record.metadata));
      previous = &checked;
    }
  }
}

std::optional<AttributeBatch> build_attribute_batch(std::span<const CheckedRow> rows) {
  std::vector<RowAttributesPointer> attributes;
  attributes.reserve(rows.size());
  for (const CheckedRow& checked : rows) {
    if (checked.attributes) {
      attributes.push_back(checked.attributes);
    }
  }
  return AttributeBatch::build_if_suitable(attributes);
}

void write_vectors(ReplicaContext& replica, SpaceId space, std::span<const StoredVector> vectors) {
  if (const Status status = vectors.empty() ? Status() : replica.store->write_vectors(space, vectors);
      !status) {
    spdlog::error("shard {}: cannot store {} vectors: {}", to_underlying(replica.shard), vectors.size(),
                  status.error().message);
  }
}

}  // namespace driftless
