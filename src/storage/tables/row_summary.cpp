#include "storage/tables/row_summary.h"

#include <boost/endian/conversion.hpp>

#include "common/hash.h"

namespace driftless {

RowSummary summarize_row(std::string_view key, std::string_view value) {
  return {1, hash_bytes(value, hash_bytes(key))};
}

std::string describe_mismatch(RowSummary expected, RowSummary actual) {
  return fmt::format("expected row_count={} digest={:016x}, actual row_count={} digest={:016x}",
                     expected.row_count, expected.digest, actual.row_count, actual.digest);
}

std::string_view get_group_prefix(Table table, std::string_view key) {
  constexpr size_t kShardBytes = sizeof(uint64_t);
  switch (table) {
    case Table::kNode:
      return key.substr(0, kShardListPrefix.size());
    case Table::kState:
      return key.substr(0, kShardBytes + sizeof(StateRow));
    case Table::kRecords:
    case Table::kTexts:
      return key.substr(0, kShardBytes + sizeof(Version) - 1);
    default:
      return key.substr(0, kShardBytes);
  }
}

Key make_summary_key(Table table, std::string_view group_prefix) {
  const auto table_byte = static_cast<char>(table);
  return std::move(Key().append({&table_byte, 1}).append(group_prefix));
}

Result<RowSummary> read_summary(const Tables& tables, Table table, const Key& group_prefix,
                                const rocksdb::Snapshot* snapshot) {
  RowSummary summary;
  for (const auto& [field, sum] :
       {std::pair(kRowCountField, &summary.row_count), std::pair(kRowDigestField, &summary.digest)}) {
    rocksdb::PinnableSlice value;
    DRIFTLESS_RETURN_IF_ERROR(tables.read_row(
        Table::kSummaries, make_summary_key(table, group_prefix.view()).append(field), value, snapshot));
    *sum = boost::endian::endian_reverse(decode_trailing_number(value.ToStringView()));
  }
  return summary;
}

Key make_version_group_prefix(ShardId shard, Version version) {
  return std::move(Key().append(get_group_prefix(Table::kRecords, make_version_key(shard, version).view())));
}

}  // namespace driftless
