#include "controller/planning/restore_recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/configuration.h"

namespace driftless {
namespace {

bool is_lost(const proto::ShardConfiguration& known, const ClusterModel& model) {
  if (known.shard() >= model.shards.size()) {
    return false;
  }
  const std::optional<proto::ShardRecord>& record = model.shards[known.shard()].record;
  // An epoch that builds on an older activation belongs to a history that has been replaced.
  return !record || (is_newer(known, record->configuration()) &&
                     known.activated().epoch() >= record->configuration().activated().epoch());
}

}  // namespace

void RestoreRecovery::collect_lost_decisions(const ClusterModel& model,
                                             const proto::HeartbeatRequest& request) {
  for (const proto::ShardConfiguration& known : request.known_configurations()) {
    if (is_lost(known, model) && is_newer(known, configurations_[ShardId{known.shard()}])) {
      configurations_[ShardId{known.shard()}] = known;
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
  Decision decision{.is_recovery = true};
  proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster() = model.cluster;
  cluster.set_epoch_floor(std::max(cluster.epoch_floor(), model.unix_time_ms));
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
                    configuration.epoch(), to_underlying(shard)));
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

bool has_later_epoch(const ShardState& shard) {
  return shard.max_reported_epoch > Epoch{shard.record->configuration().epoch()};
}

void track_inheritance(ShardState& shard, const proto::ShardConfiguration& next, bool is_inherited) {
  if (is_inherited || !shard.record || next.epoch() != shard.record->configuration().epoch()) {
    shard.is_epoch_inherited = is_inherited;
  }
  shard.is_activation_uncertain = !is_activated(next) && (is_inherited || shard.is_activation_uncertain);
}

std::string check_unconfirmed_configuration(const ShardState& shard,
                                            std::span<const std::string> lost_nodes) {
  const MemberList& members = shard.record->configuration().activated().members();
  std::vector<std::string> voters;
  size_t reported_count = 0;
  for (const proto::ShardMember& member : members) {
    if (member.is_voter()) {
      voters.push_back(member.node());
      const bool is_declared_lost = std::ranges::count(lost_nodes, member.node()) != 0;
      reported_count += is_declared_lost || shard.reported_nodes.contains(member.node()) ? 1 : 0;
    }
  }
  if (!shard.is_epoch_inherited || voters.empty() || reported_count >= compute_majority(members)) {
    return {};
  }
  return fmt::format("waiting for reports from a majority of [{}]", fmt::join(voters, ", "));
}

Epoch compute_epoch_floor(const ClusterModel& model, const ShardState& shard) {
  const Epoch floor = std::max(Epoch{model.cluster.epoch_floor()}, get_next_epoch(shard.max_reported_epoch));
  const auto has_reported = [&](const std::string& node) { return shard.reported_nodes.contains(node); };
  const bool may_have_lost_epochs =
      has_later_epoch(shard) ||
      (shard.is_epoch_inherited &&
       !std::ranges::all_of(list_hosting_nodes(shard.record->configuration()), has_reported));
  return may_have_lost_epochs ? std::max(floor, Epoch{model.unix_time_ms}) : floor;
}

std::string check_stale_configuration(const ShardState& shard, const ReplicaReports& reports,
                                      std::span<const std::string> lost_nodes) {
  if (!has_later_epoch(shard)) {
    return {};
  }
  const proto::ShardConfiguration& configuration = shard.record->configuration();
  LogPoint voter_log_end;
  for (const proto::ShardMember& member : configuration.members()) {
    if (const auto report = reports.find(member.node()); report != reports.end()) {
      voter_log_end = std::max(voter_log_end, member.is_voter() ? get_log_end(report->second) : LogPoint{});
    } else if (member.is_voter() && std::ranges::count(lost_nodes, member.node()) == 0) {
      return fmt::format("etcd was rolled back: waiting for the log of {}", member.node());
    }
  }
  const std::vector<std::string> hosting_nodes = list_hosting_nodes(configuration);
  for (const auto& [node, report] : reports) {
    if (std::ranges::count(hosting_nodes, node) == 0 && report.last_epoch() > configuration.epoch() &&
        get_log_end(report) > voter_log_end) {
      return fmt::format("etcd was rolled back to before a move to {}: restore a newer snapshot", node);
    }
  }
  return {};
}

}  // namespace driftless
