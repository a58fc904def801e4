#include "controller/planning/restore_recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/hash.h"
#include "controller/planning/release_upgrade.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

// Epochs stay below 2^53, which JSON represents exactly.
constexpr uint64_t kEpochsPerMillisecond = 1000;
constexpr uint64_t kEpochJumpRange = uint64_t{1} << 20;

// An epoch that builds on an older activation belongs to a history that has been replaced, whatever its
// number.
bool is_later_decision(const proto::ShardConfiguration& left, const proto::ShardConfiguration& right) {
  return std::pair(left.activated().epoch(), left.epoch()) >
         std::pair(right.activated().epoch(), right.epoch());
}

bool is_lost(const proto::ShardConfiguration& known, const ClusterModel& model) {
  if (!model.has_shard(known.shard())) {
    return false;
  }
  const std::optional<proto::ShardRecord>& record = model.shards[known.shard()].record;
  return !record || is_later_decision(known, record->configuration());
}

// Nodes know only part of a revision, so a record that was recovered from them can lack a model.
bool is_lost(const proto::SpaceSettings& known, const ClusterModel& model) {
  const proto::SpaceSettings& stored = model.cluster.spaces();
  if (known.revision() != stored.revision()) {
    return known.revision() > stored.revision();
  }
  return (known.has_target() && !stored.has_target()) || (known.has_previous() && !stored.has_previous());
}

// The migration asks the shards for its stage, so only the splits are recovered.
bool is_lost(const proto::ShardMap& known, const ClusterModel& model) {
  proto::ShardMap stored = model.cluster.shard_map();
  return known.started_split_count() != 0 && merge_shard_map(stored, known);
}

Epoch compute_epoch_jump(const ClusterModel& model, Epoch floor) {
  return Epoch{std::max(to_underlying(floor), model.unix_time_ms * kEpochsPerMillisecond) +
               hash_bytes(std::to_string(model.tenure)) % kEpochJumpRange};
}

// Abandons a move that was in progress, but not by dropping the only member in a zone.
std::vector<std::string> choose_desired_nodes(const ClusterModel& model,
                                              const proto::ShardConfiguration& configuration) {
  std::vector<proto::ShardMember> members(configuration.members().begin(), configuration.members().end());
  std::ranges::stable_sort(members, std::greater(), [&](const proto::ShardMember& member) {
    return std::tuple(member.node() == configuration.primary(), member.is_in_sync(), member.is_voter());
  });
  std::vector<std::string> nodes(members.size());
  std::ranges::transform(members, nodes.begin(), [](const auto& member) { return member.node(); });
  const auto get_zone = [&](const std::string& node) {
    const auto state = model.members.find(node);
    return state == model.members.end() ? std::string_view() : state->second.member.zone();
  };
  while (nodes.size() > model.cluster.replica_count()) {
    const auto dropped_node =
        std::ranges::max_element(nodes.rbegin(), nodes.rend(), {}, [&](const auto& node) {
          return get_zone(node).empty() ? 1 : std::ranges::count(nodes, get_zone(node), get_zone);
        });
    nodes.erase(std::prev(dropped_node.base()));
  }
  return nodes;
}

}  // namespace

std::vector<proto::Member> list_missing_members(const ClusterModel& model,
                                                const proto::HeartbeatRequest& request) {
  // A view that is newer than the records also lists a member that has joined again since its removal.
  const auto is_commit_lost = [&](const auto& entry) {
    return entry.first < model.shards.size() && model.shards[entry.first].record &&
           entry.second.epoch() > model.shards[entry.first].record->configuration().epoch();
  };
  const bool is_view_newer =
      is_lost(request.known_spaces(), model) || is_lost(request.known_shard_map(), model) ||
      std::ranges::any_of(request.known_commits(), is_commit_lost) ||
      std::ranges::any_of(
          request.known_configurations(),
          [&](const proto::ShardConfiguration& configuration) { return is_lost(configuration, model); });
  std::vector<proto::Member> members;
  for (const proto::Member& member : request.known_members()) {
    if (!model.members.contains(member.name()) &&
        (is_view_newer || std::ranges::count(model.cluster.removed_nodes(), member.name()) == 0)) {
      members.push_back(member);
    }
  }
  return members;
}

void RestoreRecovery::collect_lost_decisions(const ClusterModel& model,
                                             const proto::HeartbeatRequest& request) {
  for (const proto::ShardConfiguration& known : request.known_configurations()) {
    if (is_lost(known, model) && is_later_decision(known, configurations_[ShardId{known.shard()}])) {
      configurations_[ShardId{known.shard()}] = known;
    }
  }
  for (const proto::Member& member : list_missing_members(model, request)) {
    if (member.role() == proto::ROLE_NODE) {
      missing_nodes_[member.name()] = member;
    }
  }
  if (is_lost(request.known_shard_map(), model)) {
    shard_map_ = shard_map_.value_or(model.cluster.shard_map());
    merge_shard_map(*shard_map_, request.known_shard_map());
  }
  if (request.known_cluster_version() > cluster_version_.value_or(get_recorded_version(model.cluster))) {
    cluster_version_ = request.known_cluster_version();
  }
  const proto::SpaceSettings& known = request.known_spaces();
  if (!spaces_ && is_lost(known, model)) {
    spaces_ = model.cluster.spaces();
    is_target_published_ = model.cluster.is_target_published();
  }
  if (spaces_ && known.revision() > spaces_->revision()) {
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
  cluster.set_epoch_floor(std::max(cluster.epoch_floor(), model.unix_time_ms * kEpochsPerMillisecond));
  if (spaces_) {
    *cluster.mutable_spaces() = *spaces_;
    cluster.set_is_target_published(is_target_published_);
    cluster.set_is_previous_withdrawn(spaces_->has_previous());
    decision.log_lines.push_back(
        fmt::format("etcd was rolled back: recovered active space {} from the members",
                    format_space_id(SpaceId{spaces_->active().space()})));
  }
  if (shard_map_) {
    merge_shard_map(*cluster.mutable_shard_map(), *shard_map_);
    decision.log_lines.push_back(fmt::format("etcd was rolled back: recovered {} splits from the members",
                                             shard_map_->started_split_count()));
  }
  if (cluster_version_ > cluster.cluster_version()) {
    cluster.set_cluster_version(*cluster_version_);
    decision.log_lines.push_back(fmt::format(
        "etcd was rolled back: recovered cluster version {} from the members", *cluster_version_));
  }
  for (const auto& [name, member] : missing_nodes_) {
    if (decision.has_capacity() && !model.members.contains(name)) {
      proto::NodeRecord& record = *decision.written.emplace_back().mutable_node();
      record.set_name(name);
      record.set_address(member.address());
      record.set_zone(member.zone());
      decision.log_lines.push_back(fmt::format("etcd was rolled back: recovered {} from the members", name));
    }
  }
  for (const auto& [shard, configuration] : configurations_) {
    if (!decision.has_capacity()) {
      break;
    }
    proto::ShardRecord& record = *decision.written.emplace_back().mutable_shard();
    *record.mutable_configuration() = configuration;
    std::ranges::move(choose_desired_nodes(model, configuration),
                      google::protobuf::RepeatedFieldBackInserter(record.mutable_desired_nodes()));
    decision.log_lines.push_back(
        fmt::format("etcd was rolled back: recovered epoch {} of shard {} from the members",
                    configuration.epoch(), to_underlying(shard)));
  }
  return decision;
}

void RestoreRecovery::discard_recovered(const ClusterModel& model) {
  std::erase_if(configurations_, [&](const auto& entry) { return !is_lost(entry.second, model); });
  std::erase_if(missing_nodes_, [&](const auto& entry) { return model.members.contains(entry.first); });
  if (cluster_version_ <= model.cluster.cluster_version()) {
    cluster_version_.reset();
  }
  if (spaces_ && !is_lost(*spaces_, model)) {
    spaces_.reset();
  }
  if (shard_map_ && !is_lost(*shard_map_, model)) {
    shard_map_.reset();
  }
}

bool has_log(const ShardState& shard, const std::string& node, const proto::ReplicaReport& report) {
  return report.last_position() != 0 || report.applied().position() != 0 ||
         (shard.record && is_serving_member(shard.record->configuration(), node, report.incarnation()));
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
  shard.max_reported_epoch = std::max(shard.max_reported_epoch, Epoch{next.epoch()});
  shard.is_activation_uncertain = !is_activated(next) && (is_inherited || shard.is_activation_uncertain);
}

std::string check_earlier_placement(const ClusterModel& model, const ShardState& shard) {
  if (shard.committed != LogPoint{}) {
    return "etcd was rolled back to before the shard's placement: waiting for a node that holds the shard";
  }
  for (const auto& [name, state] : model.members) {
    if (state.record && state.sequence == 0) {
      return fmt::format(
          "waiting for {0}, which may hold the shard: start it, or run `driftless nodes remove {0}`", name);
    }
  }
  return {};
}

std::string check_unconfirmed_configuration(const ShardState& shard,
                                            std::span<const std::string> lost_nodes) {
  const proto::ShardConfiguration& configuration = shard.record->configuration();
  const MemberList& members = configuration.activated().members().empty()
                                  ? configuration.members()
                                  : configuration.activated().members();
  std::vector<std::string> voters;
  std::vector<std::string> missing_voters;
  for (const proto::ShardMember& member : members) {
    if (!member.is_voter()) {
      continue;
    }
    voters.push_back(member.node());
    if (!shard.reported_nodes.contains(member.node()) && std::ranges::count(lost_nodes, member.node()) == 0) {
      missing_voters.push_back(member.node());
    }
  }
  const auto has_reported_log = [&](const proto::ShardMember& member) {
    return shard.reported_nodes.contains(member.node()) && !shard.nodes_without_log.contains(member.node());
  };
  if (!shard.is_epoch_inherited || missing_voters.empty() || has_quorum(members, has_reported_log)) {
    return {};
  }
  return fmt::format("waiting for logs from a majority of [{}]: [{}] have not reported",
                     fmt::join(voters, ", "), fmt::join(missing_voters, ", "));
}

Epoch compute_epoch_floor(const ClusterModel& model, const ShardState& shard) {
  const proto::ShardConfiguration& configuration = shard.record->configuration();
  const Epoch floor =
      std::max(Epoch{model.cluster.epoch_floor()},
               get_next_epoch(std::max(shard.max_reported_epoch, Epoch{configuration.epoch()})));
  const auto has_reported_log = [&](const std::string& node) {
    return shard.reported_nodes.contains(node) && !shard.nodes_without_log.contains(node);
  };
  const bool may_have_lost_epochs =
      has_later_epoch(shard) || configuration.epoch() < model.cluster.epoch_floor() ||
      (shard.is_epoch_inherited && !std::ranges::all_of(list_hosting_nodes(configuration), has_reported_log));
  return may_have_lost_epochs ? compute_epoch_jump(model, floor) : floor;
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
  if (shard.committed.epoch > Epoch{configuration.epoch()} && voter_log_end < shard.committed) {
    return fmt::format(
        "etcd was rolled back: waiting for a node with a log that reaches position {} of epoch {}",
        shard.committed.position, shard.committed.epoch);
  }
  return {};
}

}  // namespace driftless
