#include "membership/report_encoder.h"

#include <utility>

namespace driftless {
namespace {

// The others follow in later heartbeats.
constexpr int kMaxIncidentCount = 32;

}  // namespace

proto::HeartbeatRequest ReportEncoder::encode_report(proto::MemberReport report) {
  proto::HeartbeatRequest request;
  auto base_replicas = std::exchange(sent_replicas_, {});
  if (std::exchange(is_acknowledged_, false)) {
    request.set_base_sequence(sequence_);
  } else {
    base_replicas.clear();
  }
  request.set_sequence(++sequence_);

  proto::MemberReport& delta = *request.mutable_report();
  for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
    const ShardId shard{replica.log().shard()};
    const std::string& serialized = sent_replicas_[shard] = replica.SerializeAsString();
    const auto base = base_replicas.extract(shard);
    if (base.empty() || base.mapped() != serialized) {
      *delta.add_replicas() = std::move(replica);
    }
  }
  for (const auto& [shard, serialized] : base_replicas) {
    request.add_closed_shards(to_underlying(shard));
  }
  delta.set_has_corrupt_database(report.has_corrupt_database());
  delta.set_stored_replica_count(report.stored_replica_count());
  delta.set_is_opening_database(report.is_opening_database());
  delta.mutable_closed_logs()->swap(*report.mutable_closed_logs());
  delta.mutable_quarantined_shards()->Swap(report.mutable_quarantined_shards());
  delta.set_has_suspect_tables(report.has_suspect_tables());
  delta.set_oldest_file_operation_id(report.oldest_file_operation_id());
  if (report.has_resources()) {
    delta.mutable_resources()->Swap(report.mutable_resources());
  }
  delta.mutable_probes()->Swap(report.mutable_probes());
  delta.mutable_embedder()->Swap(report.mutable_embedder());
  for (int index = 0; index < std::min(report.incidents_size(), kMaxIncidentCount); ++index) {
    delta.add_incidents()->Swap(report.mutable_incidents(index));
  }
  return request;
}

}  // namespace driftless
