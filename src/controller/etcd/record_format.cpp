#include "controller/etcd/record_format.h"

#include "common/cluster_version.h"
#include "common/unknown_fields.h"

namespace driftless {

std::string make_record_key(const proto::StoredRecord& record) {
  switch (record.content_case()) {
    case proto::StoredRecord::kLeader:
      return std::string(kLeaderKey);
    case proto::StoredRecord::kCluster:
      return fmt::format("{}cluster", kStatePrefix);
    case proto::StoredRecord::kNode:
      return fmt::format("{}nodes/{}", kStatePrefix, record.node().name());
    case proto::StoredRecord::kMember:
      return fmt::format("{}members/{}", kStatePrefix, record.member().name());
    case proto::StoredRecord::kShard:
      return fmt::format("{}shards/{:05}", kStatePrefix, record.shard().configuration().shard());
    case proto::StoredRecord::kIncident:
      return fmt::format("{}incidents/{}", kStatePrefix, record.incident().id());
    case proto::StoredRecord::kCommits:
      return fmt::format("{}commits", kStatePrefix);
    default:
      return {};
  }
}

std::string serialize_record(proto::StoredRecord record) {
  record.set_format_version(kRecordFormatVersion);
  return record.SerializeAsString();
}

Result<proto::StoredRecord> parse_record(const EtcdEntry& entry) {
  proto::StoredRecord record;
  const bool is_parsed = record.ParseFromString(entry.value);
  if (is_parsed && record.has_cluster()) {
    // After a restore of etcd, this process knows a higher version than the record.
    DRIFTLESS_RETURN_IF_ERROR(check_cluster_version(
        std::max(ClusterVersion{record.cluster().cluster_version()}, get_cluster_version()),
        "the cluster in etcd"));
  }
  if (is_parsed && (record.format_version() == 0 || record.format_version() > kRecordFormatVersion)) {
    return make_error(ErrorCode::kCorruption,
                      "etcd key {} has format_version {}, but this program reads 1 to {}", entry.key,
                      record.format_version(), kRecordFormatVersion);
  }
  if (!is_parsed || make_record_key(record) != entry.key) {
    return make_error(ErrorCode::kCorruption, "etcd key {} does not hold a valid record", entry.key);
  }
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(record));
  return record;
}

}  // namespace driftless
