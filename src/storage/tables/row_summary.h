// The count and digest that prove a bulk read complete. Private to this module.
//
// A RocksDB iterator can skip rows, or return deleted ones, with status OK after it has met a damaged block.
// So the rows that share a key prefix form a group, and every write batch updates the summaries of its groups
// in Table::kSummaries, which only point lookups read. See journal/complete-reads.md.
#pragma once

#include "storage/tables/tables.h"

namespace driftless {

// The versions whose keys differ only in the last byte.
inline constexpr Version kGroupVersionCount = 256;

// Both fields are sums modulo 2^64, so rows can be added and removed in any order.
struct RowSummary {
  uint64_t row_count = 0;
  uint64_t digest = 0;

  RowSummary& operator+=(RowSummary other) {
    row_count += other.row_count;
    digest += other.digest;
    return *this;
  }
  RowSummary operator-() const { return {-row_count, -digest}; }
  bool operator==(const RowSummary&) const = default;
};

RowSummary summarize_row(std::string_view key, std::string_view value);
std::string describe_mismatch(RowSummary expected, RowSummary actual);

// Vectors have no groups: each is checked against its record's digest, and recomputed if it is missing.
inline bool has_groups(Table table) {
  return table != Table::kVectors && table != Table::kSummaries;
}
std::string_view get_group_prefix(Table table, std::string_view key);

// The two rows of a group's summary have this key, followed by the field name. Their values are
// little-endian, as RocksDB's merge operator uint64add requires.
Key make_summary_key(Table table, std::string_view group_prefix);
inline constexpr std::string_view kRowCountField = "c";
inline constexpr std::string_view kRowDigestField = "d";

[[nodiscard]] Result<RowSummary> read_summary(const Tables& tables, Table table, const Key& group_prefix,
                                              const rocksdb::Snapshot* snapshot = nullptr);

// The prefix of the group of Table::kRecords or Table::kTexts that holds version.
Key make_version_group_prefix(ShardId shard, Version version);

}  // namespace driftless
