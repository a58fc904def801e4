// The row that summarizes the passages of each document. Private to this module.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "proto/document.pb.h"
#include "storage/shard/store_rows.h"

namespace driftless {

// Returns an empty row for an absent document. A null snapshot reads the latest state.
[[nodiscard]] Result<proto::DocumentRow> read_document_row(const Tables& tables, ShardId shard,
                                                           std::string_view document_id,
                                                           const rocksdb::Snapshot* snapshot = nullptr);

// Returns the N of the first max_count passages ID#N from start_index on, ascending.
std::vector<uint32_t> list_passage_indexes(const proto::DocumentRow& row, uint64_t start_index = 0,
                                           size_t max_count = SIZE_MAX);

// Visits the records of the document's passages with these indexes, which its row must list, in that order.
// The visitor may move from the record, and returns false to stop.
[[nodiscard]] Status visit_document_records(
    const StoreReader& reader, std::string_view document_id, std::span<const uint32_t> indexes,
    absl::FunctionRef<bool(uint32_t index, PassageRecord& record)> visit_record);

// Visits each distinct metadata of the document at least once, until the visitor returns false.
[[nodiscard]] Status visit_document_metadata(const StoreReader& reader, std::string_view document_id,
                                             const proto::DocumentRow& row,
                                             absl::FunctionRef<bool(const std::string&)> visit_metadata);

// Returns the first metadata that has the document's ID in the field `document`. Returns an empty string if
// none has: IDs such as invoice#1041 may name unrelated passages.
[[nodiscard]] Result<std::string> find_document_metadata(const StoreReader& reader,
                                                         std::string_view document_id,
                                                         const proto::DocumentRow& row);

// Differs for rows whose passages have different sets of metadata. Empty for an absent document.
std::string compute_metadata_digest(const proto::DocumentRow& row);

// By document ID, the new DocumentRow.is_incomplete of some of the documents that an entry changes.
using DocumentMarks = std::map<std::string, bool, std::less<>>;

// By document ID, the changed rows that are not in their batch yet. An empty one is deleted.
using PendingDocumentRows = std::map<std::string, proto::DocumentRow, std::less<>>;

// Computes the rows that follow from the changes of one log entry, and adds them to pending_rows, or to batch
// if that is null. Entries that share a batch need the same pending_rows.
[[nodiscard]] Status update_document_rows(const Tables& tables, ShardId shard,
                                          std::span<const PassageChange> changes, const DocumentMarks& marks,
                                          RowBatch& batch, PendingDocumentRows* pending_rows = nullptr);

void write_document_rows(ShardId shard, const PendingDocumentRows& rows, RowBatch& batch);

}  // namespace driftless
