#include "storage/shard/migration.h"

#include "storage/tables/row_batch.h"
#include "storage/tables/row_cursor.h"

namespace driftless {

Status add_row_summaries(const Tables& tables) {
  // The iterators below are complete if no block is damaged.
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(tables.get_database().VerifyChecksum()));
  RowBatch batch(tables);
  for (uint32_t index = 0; index < kTableCount; ++index) {
    const Table table{index};
    if (!has_groups(table)) {
      continue;
    }
    batch.remove_prefix(Table::kSummaries, make_summary_key(table, ""));
    DRIFTLESS_RETURN_IF_ERROR(visit_rows({tables, table, Key(), Key().append("\xff"), std::nullopt},
                                         [&](std::string_view key, std::string_view value) {
                                           batch.add_to_summary(table, key, summarize_row(key, value));
                                           return Status();
                                         }));
  }
  return batch.write();
}

Status move_vectors_to_files(const Tables& tables, ShardId shard, const VectorFiles& files) {
  constexpr size_t kBatchVectorCount = 4096;
  for (const auto& [space, file] : files) {
    // A key ends in the version. A value is the code, and then the measured space.
    const Key prefix = Key(shard).append(to_underlying(space));
    RowCursor rows(tables, Table::kVectors, prefix, prefix.get_prefix_end(), std::nullopt);
    if (!rows.has_row()) {
      continue;
    }
    while (rows.has_row()) {
      std::vector<StoredVector> vectors;
      for (; rows.has_row() && vectors.size() < kBatchVectorCount; rows.advance()) {
        if (const Result<Code> code = parse_code(rows.get_value().substr(0, sizeof(Code)))) {
          vectors.push_back({decode_trailing_number(rows.get_key()),
                             SpaceId{decode_trailing_number(rows.get_value())}, *code});
        }
      }
      DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->write_vectors(vectors)));
    }
    DRIFTLESS_RETURN_IF_ERROR(rows.finish());
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->sync_file()));
    RowBatch batch(tables);
    batch.remove_prefix(Table::kVectors, prefix);
    DRIFTLESS_RETURN_IF_ERROR(batch.write());
  }
  return {};
}

}  // namespace driftless
