#include "storage/migration.h"

#include "storage/row_batch.h"
#include "storage/row_cursor.h"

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

}  // namespace driftless
