// The only way in which a log entry changes passages. Private to this module.
#pragma once

#include <span>

#include "storage/shard/document_rows.h"

namespace driftless {

// The arguments must outlive it. state is that before the entry, apart from its last_version.
class PassageWriter {
 public:
  PassageWriter(const Tables& tables, ShardId shard, proto::ShardState& state, RowBatch& batch)
      : tables_(tables), shard_(shard), state_(state), batch_(batch) {}

  // Writes the rows of the records, IDs, superseded versions and documents, and updates the passage count.
  // Call it once per entry, with all its changes. Each current record must have a new version, ascending.
  [[nodiscard]] Status write_changes(std::span<const PassageChange> changes, bool separates_plain_passages,
                                     const DocumentMarks& marks = {},
                                     PendingDocumentRows* pending_rows = nullptr);
  // The same without the rows of documents, which the passages of earlier releases lack.
  void write_passage_rows(std::span<const PassageChange> changes);

  // Writes a row for each new text. An entry that stores them in a TextBlock does not call it.
  void write_text_rows(std::span<const PassageChange> changes);

 private:
  const Tables& tables_;
  const ShardId shard_;
  proto::ShardState& state_;
  RowBatch& batch_;
};

}  // namespace driftless
