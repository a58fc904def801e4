#include "replication/recovery_history.h"

#include <algorithm>
#include <functional>

#include "replication/configuration.h"

namespace driftless {
namespace {

using RecoveryList = google::protobuf::RepeatedPtrField<proto::EpochStart>;

// Counts the recoveries without absent nodes. Only a copy of a data directory can hold what they dropped.
constexpr int kMaxCompleteRecoveryCount = 32;

bool is_complete(const proto::EpochStart& recovery) {
  // The absent nodes are unknown for a record without previous_epoch, and for the log's first entry, which
  // drops any earlier placement of the shard.
  return recovery.absent_nodes().empty() && recovery.previous_epoch() != 0;
}

void add_recoveries(const proto::ShardConfiguration& current, const LogSurvey& survey,
                    RecoveryList& recoveries) {
  const proto::ReplicaReport& primary_report = *survey.find_report(current.primary());
  // A forked primary's log becomes the shard's history.
  const LogPoint applied = decode_log_point(primary_report.applied());
  recoveries.erase(std::ranges::find_if(recoveries, std::bind_front(is_dropped_by, applied)),
                   recoveries.end());
  std::vector<std::string> absent_nodes = list_hosting_nodes(current);
  std::erase_if(absent_nodes, [&](const std::string& node) {
    return survey.find_report(node) != nullptr || std::ranges::any_of(recoveries, [&](const auto& recovery) {
             return std::ranges::count(recovery.absent_nodes(), node) != 0;
           });
  });
  for (const proto::EpochStart& start : primary_report.later_epochs()) {
    (*recoveries.Add() = start).mutable_absent_nodes()->Assign(absent_nodes.begin(), absent_nodes.end());
  }
}

}  // namespace

void update_recoveries(const proto::ShardConfiguration& current, const LogSurvey& survey,
                       proto::ShardConfiguration& next) {
  RecoveryList& recoveries = *next.mutable_recoveries();
  // A skipped epoch may have been activated before a restore of etcd.
  if (!survey.is_serving(current.primary()) || current.epoch() > current.activated().epoch() + 1) {
    add_recoveries(current, survey, recoveries);
  }
  for (proto::EpochStart& recovery : recoveries) {
    auto& nodes = *recovery.mutable_absent_nodes();
    for (const std::string& node : list_serving_nodes(next)) {
      nodes.erase(std::remove(nodes.begin(), nodes.end(), node), nodes.end());
    }
  }
  while (std::ranges::count_if(recoveries, is_complete) > kMaxCompleteRecoveryCount) {
    recoveries.erase(std::ranges::find_if(recoveries, is_complete));
  }
}

}  // namespace driftless
