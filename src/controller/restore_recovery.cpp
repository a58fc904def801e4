#include "controller/restore_recovery.h"

#include <algorithm>

#include "replication/configuration.h"

namespace driftless {
namespace {

// A lost epoch may be known only to an unreachable node. Its number must not be issued again, or two
// different log entries could have the same epoch and position.
constexpr Epoch kRollbackEpochGap = 1000000;

bool is_lost(const proto::ShardConfiguration& known, const ClusterModel& model) {
  if (known.shard() >= model.shards.size()) {
    return false;
  }
  const std::optional<proto::ShardRecord>& record = model.shards[known.shard()].record;
  return !record || is_newer(known, record->configuration());
}

}  // namespace

void RestoreRecovery::collect_lost_decisions(const ClusterModel& model,
                                             const proto::HeartbeatRequest& request) {
  for (const proto::ShardConfiguration& known : request.known_configurations()) {
    if (is_lost(known, model) && is_newer(known, configurations_[known.shard()])) {
      configurations_[known.shard()] = known;
    }
  }
  const proto::SpaceSettings& known = request.known_spaces();
  if (known.revision() > spaces_.value_or(model.cluster.spaces()).revision()) {
    spaces_ = known;
    is_target_published_ = false;
  }
  if (spaces_ && known.revision() == spaces_->revision()) {
    // Nodes know only part of the settings.
    spaces_->MergeFrom(known);
    is_target_published_ |= known.has_target() && request.member().role() == proto::ROLE_NODE;
  }
}

Decision RestoreRecovery::plan_recovery(const ClusterModel& model) const {
  Decision decision;
  Epoch last_epoch = model.cluster.epoch_floor();
  for (const ShardState& shard : model.shards) {
    last_epoch = std::max(last_epoch, shard.route.epoch());
  }
  for (const auto& [shard, configuration] : configurations_) {
    last_epoch = std::max(last_epoch, configuration.epoch());
  }
  proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster() = model.cluster;
  cluster.set_epoch_floor(last_epoch + kRollbackEpochGap);
  if (spaces_) {
    *cluster.mutable_spaces() = *spaces_;
    cluster.set_is_target_published(is_target_published_);
    cluster.set_is_previous_withdrawn(spaces_->has_previous());
    decision.log_lines.push_back(
        fmt::format("etcd was rolled back: recovered active space {} from the members",
                    format_space_id(SpaceId{spaces_->active().space()})));
  }
  for (const auto& [shard, configuration] : configurations_) {
    if (!decision.has_capacity()) {
      break;
    }
    proto::ShardRecord& record = *decision.written.emplace_back().mutable_shard();
    *record.mutable_configuration() = configuration;
    // A move that was in progress is abandoned.
    std::vector<proto::ShardMember> members(configuration.members().begin(), configuration.members().end());
    std::ranges::stable_sort(members, std::greater(), [&](const proto::ShardMember& member) {
      return std::tuple(member.node() == configuration.primary(), member.is_in_sync(), member.is_voter());
    });
    for (size_t index = 0; index < std::min<size_t>(members.size(), model.cluster.replica_count()); ++index) {
      record.add_desired_nodes(members[index].node());
    }
    decision.log_lines.push_back(
        fmt::format("etcd was rolled back: recovered epoch {} of shard {} from the members",
                    configuration.epoch(), shard));
  }
  return decision;
}

void RestoreRecovery::discard_recovered(const ClusterModel& model) {
  std::erase_if(configurations_, [&](const auto& entry) { return !is_lost(entry.second, model); });
  if (spaces_ && spaces_->revision() <= model.cluster.spaces().revision()) {
    spaces_.reset();
  }
}

bool has_later_epoch(const proto::ReplicaReport& report, const proto::ShardConfiguration& configuration) {
  return std::max(report.epoch(), report.last_epoch()) > configuration.epoch();
}

Epoch compute_epoch_floor(const proto::ClusterRecord& cluster, const proto::ShardConfiguration& configuration,
                          const ReplicaReports& reports) {
  Epoch floor = cluster.epoch_floor();
  for (const auto& [node, report] : reports) {
    if (has_later_epoch(report, configuration)) {
      floor = std::max(floor, std::max(report.epoch(), report.last_epoch()) + kRollbackEpochGap);
    }
  }
  return floor;
}

std::string check_stale_configuration(const proto::ShardConfiguration& configuration,
                                      const ReplicaReports& reports) {
  bool is_stale = false;
  for (const auto& [node, report] : reports) {
    is_stale |= has_later_epoch(report, configuration);
    if (has_later_epoch(report, configuration) && find_member(configuration.members(), node) == nullptr) {
      return fmt::format("etcd was rolled back to before a move to {}: restore a newer snapshot", node);
    }
  }
  for (const proto::ShardMember& member : configuration.members()) {
    const auto report = reports.find(member.node());
    if (is_stale && member.is_voter() && (report == reports.end() || report->second.last_epoch() == 0)) {
      return fmt::format("etcd was rolled back: waiting for the log of {}", member.node());
    }
  }
  return {};
}

}  // namespace driftless
