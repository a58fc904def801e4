#include "controller/etcd/election.h"

#include "controller/etcd/record_format.h"

namespace driftless {
namespace {

// The minimum that etcd grants with its default election timeout.
constexpr std::chrono::seconds kLeaseTimeToLive(2);

Result<std::string> read_stored_cluster_id(EtcdClient& etcd) {
  proto::StoredRecord cluster_record;
  cluster_record.mutable_cluster();
  const auto entry = etcd.get_entry(make_record_key(cluster_record));
  DRIFTLESS_RETURN_IF_ERROR(entry);
  if (!*entry) {
    return std::string();
  }
  return parse_record(**entry).map([](const auto& record) { return record.cluster().cluster_id(); });
}

}  // namespace

Result<ElectionResult> Election::run_campaign(EtcdRevision deposed_revision) {
  const auto entry = etcd_.get_entry(kLeaderKey);
  DRIFTLESS_RETURN_IF_ERROR(entry);
  if (*entry && (*entry)->revision != deposed_revision) {
    const auto record = parse_record(**entry);
    DRIFTLESS_RETURN_IF_ERROR(record);
    // The address tells apart two controllers that were given one name by mistake.
    if (record->leader().name() != candidate_.name() || record->leader().address() != candidate_.address()) {
      return ElectionResult{record->leader(), (*entry)->revision};
    }
  }
  if (check_cluster_) {
    DRIFTLESS_RETURN_IF_ERROR(read_stored_cluster_id(etcd_).and_then(check_cluster_));
  }
  const auto lease = etcd_.grant_lease(kLeaseTimeToLive);
  DRIFTLESS_RETURN_IF_ERROR(lease);
  proto::StoredRecord record;
  *record.mutable_leader() = candidate_;
  const std::string key(kLeaderKey);
  const auto revision = etcd_.commit({.conditions = {{key, *entry ? (*entry)->revision : 0}},
                                      .writes = {{key, serialize_record(record), *lease}}});
  DRIFTLESS_RETURN_IF_ERROR(revision);
  lease_ = *lease;
  won_revision_ = *revision;
  return ElectionResult{candidate_, won_revision_, lease_, true};
}

Status Election::renew_tenure() {
  if (Status renewal = etcd_.renew_lease(lease_); !renewal) {
    return renewal.error().code == ErrorCode::kNotFound
               ? make_error(ErrorCode::kNotPrimary, "{}", renewal.error().message)
               : renewal;
  }
  // A takeover leaves the lease alive. The read also shows that etcd has a quorum.
  const auto entry = etcd_.get_entry(kLeaderKey);
  DRIFTLESS_RETURN_IF_ERROR(entry);
  if (!*entry || (*entry)->revision != won_revision_) {
    return make_error(ErrorCode::kNotPrimary, "the leader key no longer has revision {}", won_revision_);
  }
  return {};
}

Status Election::resign_tenure() {
  return etcd_.revoke_lease(lease_);
}

}  // namespace driftless
