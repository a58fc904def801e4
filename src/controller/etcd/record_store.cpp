#include "controller/etcd/record_store.h"

#include <thread>

#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "common/random_id.h"
#include "controller/etcd/record_format.h"

namespace driftless {

Result<std::vector<proto::StoredRecord>> RecordStore::load_records() {
  const auto last_decision = etcd_.get_entry(kLastDecisionKey);
  DRIFTLESS_RETURN_IF_ERROR(last_decision);
  revisions_[std::string(kLastDecisionKey)] = *last_decision ? (*last_decision)->revision : 0;
  const auto entries = etcd_.list_entries(kStatePrefix);
  DRIFTLESS_RETURN_IF_ERROR(entries);
  std::vector<proto::StoredRecord> records;
  for (const EtcdEntry& entry : *entries) {
    auto record = parse_record(entry);
    DRIFTLESS_RETURN_IF_ERROR(record);
    records.push_back(std::move(*record));
    revisions_[entry.key] = entry.revision;
  }
  if (!records.empty() && !records.front().has_cluster()) {
    return make_error(ErrorCode::kCorruption, "etcd has {} keys under {}, but no cluster record",
                      records.size(), kStatePrefix);
  }
  return records;
}

// The condition on kLastDecisionKey lets only one attempt commit, and its value shows whether one has.
Result<EtcdRevision> RecordStore::commit_with_retries(const EtcdTransaction& transaction) {
  constexpr Duration kRetryInterval = std::chrono::milliseconds(50);
  const TimePoint deadline = Clock::now() + EtcdClient::kWriteTimeout;
  // The first attempt ends early, because a lost member or leader never answers. A later one follows a
  // successful read, and has the time that a slow etcd needs.
  auto revision = etcd_.commit(transaction, EtcdClient::kReadTimeout);
  while (!revision) {
    const auto entry = etcd_.get_entry(kLastDecisionKey);
    if (entry && *entry && (*entry)->value == transaction.writes.back().value) {
      return (*entry)->revision;
    }
    if ((entry && revision.error().code == ErrorCode::kConflict) || Clock::now() >= deadline) {
      break;
    }
    std::this_thread::sleep_for(kRetryInterval);
    if (entry) {
      revision = etcd_.commit(transaction);
    }
  }
  return revision;
}

Status RecordStore::commit(const Decision& decision) {
  DRIFTLESS_CHECK(decision.get_record_count() <= Decision::kMaxRecordCount);
  EtcdTransaction transaction;
  for (const proto::StoredRecord& record : decision.written) {
    transaction.writes.push_back({make_record_key(record), serialize_record(record)});
  }
  for (const proto::StoredRecord& record : decision.deleted) {
    transaction.writes.push_back({make_record_key(record), std::nullopt});
  }
  transaction.writes.push_back({std::string(kLastDecisionKey), std::to_string(generate_random_id())});
  transaction.conditions.push_back({std::string(kLeaderKey), leader_revision_, leader_lease_});
  for (const EtcdTransaction::Write& write : transaction.writes) {
    transaction.conditions.push_back({write.key, revisions_[write.key]});
  }

  const TimePoint start_time = Clock::now();
  const auto revision = commit_with_retries(transaction);
  get_latency_histogram("controller_transaction_seconds", "Duration of etcd transactions",
                        {{"outcome", revision ? "committed" : "failed"}})
      .Observe(get_elapsed_seconds(start_time));
  DRIFTLESS_RETURN_IF_ERROR(revision);
  last_revision_ = *revision;
  for (const EtcdTransaction::Write& write : transaction.writes) {
    if (write.value) {
      revisions_[write.key] = *revision;
    } else {
      revisions_.erase(write.key);
    }
  }
  return {};
}

Status RecordStore::compact_history() {
  prometheus::Counter& failure_counter =
      get_counter("controller_compaction_failures_total", "Failed compactions of etcd's history");
  const EtcdRevision revision = std::exchange(compactable_revision_, last_revision_);
  if (revision == compacted_revision_) {
    return {};
  }
  Status status = etcd_.compact_history(revision).map([&] { compacted_revision_ = revision; });
  failure_counter.Increment(status ? 0 : 1);
  return status;
}

}  // namespace driftless
