#include "migration/entries/legacy_rows.h"

#include "storage/tables/row_batch.h"
#include "storage/tables/row_cursor.h"

namespace driftless::legacy {

Result<std::vector<std::string>> list_state_keys(const EntryContext& context, StateRow kind) {
  std::vector<std::string> keys;
  const Key prefix(context.shard, kind);
  DRIFTLESS_RETURN_IF_ERROR(visit_rows({context.tables, Table::kState, prefix},
                                       [&](std::string_view key, std::string_view /*value*/) {
                                         keys.emplace_back(key.substr(prefix.view().size()));
                                         return Status();
                                       }));
  return keys;
}

Status remove_state_rows(const EntryContext& context, StateRow kind) {
  return list_state_keys(context, kind).map([&](const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      context.batch.remove(Table::kState, Key(context.shard, kind).append(key));
    }
  });
}

}  // namespace driftless::legacy
