#include "storage/shard/unreferenced_versions.h"

#include <set>

#include "proto/storage.pb.h"
#include "storage/tables/row_cursor.h"

namespace driftless {

Result<std::vector<Version>> list_unreferenced_versions(const Tables& tables, ShardId shard, Version end,
                                                        StoredVersionFilter keep_stored_versions) {
  std::set<Version> versions;
  for (Version begin = 0; begin < end; begin += kGroupVersionCount) {
    std::vector<Version> group_versions;
    RowCursor records(tables, Table::kRecords, make_version_group_prefix(shard, begin));
    for (Version version = begin; version < std::min(end, begin + kGroupVersionCount); ++version) {
      if (!records.advance_to_version(version)) {
        group_versions.push_back(version);
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(records.finish());
    DRIFTLESS_RETURN_IF_ERROR(group_versions.empty() ? Status() : keep_stored_versions(group_versions));
    versions.insert(group_versions.begin(), group_versions.end());
  }
  // Read after the records, so it includes the versions that were superseded during their scan.
  DRIFTLESS_RETURN_IF_ERROR(visit_rows({tables, Table::kState, Key(shard, StateRow::kSuperseded)},
                                       [&](std::string_view /*key*/, std::string_view value) {
                                         return tables.parse_row<proto::SupersededVersions>(value).map(
                                             [&](const proto::SupersededVersions& superseded) {
                                               for (const Version version : superseded.versions()) {
                                                 versions.erase(version);
                                               }
                                             });
                                       }));
  return std::vector(versions.begin(), versions.end());
}

}  // namespace driftless
