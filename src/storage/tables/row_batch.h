// An atomic change to the tables and to their summaries. Private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bitset>

#include "storage/tables/row_summary.h"

namespace driftless {

// No other thread may change the batch's rows between its first change and write().
class RowBatch {
 public:
  explicit RowBatch(const Tables& tables, size_t reserved_bytes = 0)
      : tables_(tables), batch_(reserved_bytes) {}

  // These two look up the row's previous value. write() returns an error of that lookup.
  void put(Table table, const Key& key, std::string_view value);
  void remove(Table table, const Key& key);

  // These three save the lookup. Do not mix them with the two above for one key in one batch.
  // The row must not exist. Returns the row's summary.
  RowSummary insert(Table table, const Key& key, std::string_view value);
  // previous is the summary of the existing row.
  void remove(Table table, const Key& key, RowSummary previous);
  void replace(Table table, const Key& key, std::string_view previous_value, std::string_view value);

  // prefix must be no longer than the table's group prefixes.
  void remove_prefix(Table table, const Key& prefix);
  // begin and end are multiples of kGroupVersionCount.
  void remove_version_groups(Table table, ShardId shard, Version begin, Version end);

  // Counts a row that was written without a summary.
  void add_to_summary(Table table, std::string_view key, RowSummary change);

  // Before write(), which adds the summaries.
  const rocksdb::WriteBatch& get_changes() const { return batch_; }

  // Call it once.
  [[nodiscard]] Status write(WriteKind kind = WriteKind::kOther);

 private:
  void replace_summary(Table table, const Key& key, RowSummary current);

  const Tables& tables_;
  rocksdb::WriteBatch batch_;
  Status lookup_status_;
  std::bitset<kStripeCount> stripes_;
  // By table and group prefix.
  std::array<absl::flat_hash_map<std::string, RowSummary>, kTableCount> summary_changes_;
  // The present summary of each row that has been looked up.
  absl::flat_hash_map<std::pair<Table, std::string>, RowSummary> replaced_rows_;
};

}  // namespace driftless
