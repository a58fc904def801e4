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

// Finds the keys in short ranges, which have no summary to be checked against. It ignores range deletions,
// because RocksDB loses the error of a damaged file only where it merges those (facebook/rocksdb#11782). So
// it misses no key, but the caller must confirm each by a point lookup.
class KeyScanner {
 public:
  KeyScanner(const Tables& tables, Table table, const rocksdb::Snapshot* snapshot);
  KeyScanner(const KeyScanner&) = delete;
  KeyScanner& operator=(const KeyScanner&) = delete;

  // Visits the keys in [begin, end) in ascending order, until visit_key returns false.
  [[nodiscard]] Status visit_keys(const Key& begin, const Key& end,
                                  absl::FunctionRef<bool(std::string_view key)> visit_key);

 private:
  bool is_known_empty(const Key& begin, const Key& end) const;

  const Tables& tables_;
  rocksdb::Slice upper_bound_;  // The iterator reads it at each seek, and skips no tombstone beyond it.
  std::unique_ptr<rocksdb::Iterator> iterator_;
  // Has no upper bound, so one seek can show that many ascending ranges are empty. If its status is OK, there
  // is no key from lookahead_begin_ to its position.
  std::unique_ptr<rocksdb::Iterator> lookahead_;
  std::optional<std::string> lookahead_begin_;
};

using RowVisitor = absl::FunctionRef<Status(std::string_view key, std::string_view value)>;

// Visits the rest of the cursor's rows, and finishes it.
[[nodiscard]] Status visit_rows(RowCursor&& rows, RowVisitor visitor);

}  // namespace driftless
