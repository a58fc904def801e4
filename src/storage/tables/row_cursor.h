// The only ways to iterate over rows. Private to this module.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/tables/row_summary.h"

namespace driftless {

// Iterates without filling the block cache. The rows are right and complete only if finish() succeeds.
class RowCursor {
 public:
  // Iterates over one group, and expects its stored summary. A null snapshot stands for the present state.
  RowCursor(const Tables& tables, Table table, const Key& group_prefix,
            const rocksdb::Snapshot* snapshot = nullptr);
  // Iterates over [begin, end). Without an expected summary, the caller must check the rows otherwise.
  RowCursor(const Tables& tables, Table table, const Key& begin, Key end, std::optional<RowSummary> expected,
            const rocksdb::Snapshot* snapshot = nullptr);
  RowCursor(const RowCursor&) = delete;
  RowCursor& operator=(const RowCursor&) = delete;

  bool has_row() const { return iterator_->Valid(); }
  std::string_view get_key() const { return iterator_->key().ToStringView(); }
  std::string_view get_value() const { return iterator_->value().ToStringView(); }
  void advance();
  // For keys that end in a version: advances to it, and returns whether it has a row.
  bool advance_to_version(Version version);

  // Advances past the remaining rows. Reports corruption unless all rows together have the expected summary.
  [[nodiscard]] Status finish();

 private:
  void seek_first_row(const rocksdb::Snapshot* snapshot);

  const Tables& tables_;
  const Table table_;
  const Key begin_;
  const Key end_;
  const rocksdb::Slice end_slice_ = end_;
  Result<std::optional<RowSummary>> expected_;
  RowSummary actual_;
  // It must outlive the iterator, which reads it whenever it opens another table file.
  std::optional<PinnedSnapshot> own_snapshot_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

using RowVisitor = absl::FunctionRef<Status(std::string_view key, std::string_view value)>;

// Visits the rest of the cursor's rows, and finishes it.
[[nodiscard]] Status visit_rows(RowCursor&& rows, RowVisitor visitor);

}  // namespace driftless
