#include "controller/planning/upgrade_plan.h"

#include <algorithm>
#include <utility>

#include "controller/planning/lost_nodes.h"
#include "controller/planning/node_capacity.h"
#include "controller/planning/restore_recovery.h"
#include "controller/planning/shard_splits.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

// After every gateway has switched, searches that started in the previous space get this long to finish.
constexpr Duration kRetirementDelay = std::chrono::seconds(2);

std::string format_model(const proto::ModelReference& model) {
  return format_space_id(SpaceId{model.space()});
}

// A command passes the time as min_revision, so that it exceeds the revisions in the shards' logs even if
// etcd was restored. A step passes zero, so that the steps of a restored upgrade never outrank a later
// command.
Decision make_space_decision(uint64_t min_revision, proto::ClusterRecord cluster, std::string log_line) {
  cluster.mutable_spaces()->set_revision(std::max(cluster.spaces().revision() + 1, min_revision));
  Decision decision{.log_lines = {std::move(log_line)}};
  *decision.written.emplace_back().mutable_cluster() = std::move(cluster);
  return decision;
}

// Until a majority of each shard has reported in this tenure, the record may predate a switch that etcd has
// lost. A node with an empty replica may have lost it too, and so counts only if no voter is awaited.
Status check_spaces_confirmed(const ClusterModel& model) {
  for (const ShardState& shard : model.list_shards()) {
    if (!shard.record) {
      continue;
    }
    const MemberList& members = shard.record->configuration().activated().members();
    size_t report_count = 0;
    size_t log_count = 0;
    bool is_voter_awaited = false;
    for (const proto::ShardMember& member : members) {
      if (!member.is_voter()) {
        continue;
      }
      const auto found = model.members.find(member.node());
      if (found == model.members.end() || found->second.sequence == 0) {
        is_voter_awaited |= found == model.members.end() || !is_loss_confirmed(model, found->second);
        continue;
      }
      ++report_count;
      const auto replica = found->second.replicas.find(shard.get_id());
      if (replica != found->second.replicas.end() && has_log(shard, member.node(), replica->second.log())) {
        ++log_count;
      }
    }
    if (!members.empty() && (is_voter_awaited ? log_count : report_count) < compute_majority(members)) {
      return make_error(ErrorCode::kUnavailable,
                        "no majority of the nodes of shard {} has reported a log to this controller",
                        shard.route.shard());
    }
  }
  return {};
}

std::string find_member_without_settings(const ClusterModel& model) {
  for (const auto& [name, state] : model.members) {
    if (state.member.is_alive() && state.applied_view_version < model.settings_version) {
      return fmt::format("{} has not learned of the change", name);
    }
  }
  return {};
}

// A member whose disk hangs fetches the model later, as it does after a restart. A gateway is unready until
// then, so it is skipped only if another one can serve.
std::string find_member_without_model(const ClusterModel& model, uint64_t space) {
  const auto has_model = [&](const MemberState& state) {
    return is_verified(find_space_report(state.embedder.spaces(), space));
  };
  const bool has_ready_gateway = std::ranges::any_of(model.members, [&](const auto& entry) {
    const MemberState& state = entry.second;
    return state.member.role() == proto::ROLE_GATEWAY && state.member.is_alive() && has_model(state);
  });
  for (const auto& [name, state] : model.members) {
    const proto::MemberRole role = state.member.role();
    const bool is_skipped = role == proto::ROLE_NODE ||
                            (state.has_hung_disk && (role == proto::ROLE_CONTROLLER || has_ready_gateway));
    if (state.member.is_alive() && !is_skipped && !has_model(state)) {
      return fmt::format("{} has not loaded the model", name);
    }
  }
  return {};
}

const proto::SpaceReport* find_serving_report(const ClusterModel& model, const ShardState& shard,
                                              const proto::ReplicaRoute& replica, uint64_t space) {
  return replica.is_serving()
             ? find_space_report(model.find_replica(replica.node(), shard.get_id())->vectors().spaces(),
                                 space)
             : nullptr;
}

std::string find_replica_with_space(const ClusterModel& model, uint64_t space) {
  for (const ShardState& shard : model.list_shards()) {
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      if (find_serving_report(model, shard, replica, space) != nullptr) {
        return fmt::format("shard {} on {} has not retired space {}", shard.route.shard(), replica.node(),
                           format_space_id(SpaceId{space}));
      }
    }
  }
  return {};
}

// Replicas that do not report may still be running, and demand the space's digest in every write.
std::string find_unretired_shard(const ClusterModel& model, uint64_t space) {
  for (const ShardState& shard : model.list_shards()) {
    if (!shard.has_serving_majority()) {
      return fmt::format("shard {} has no reporting majority", shard.route.shard());
    }
  }
  return find_replica_with_space(model, space);
}

// A majority keeps every answer full. Waiting for all searchable replicas also keeps the capacity.
std::string find_unready_shard(const ClusterModel& model, uint64_t space) {
  for (const ShardState& shard : model.list_shards()) {
    size_t ready_count = 0;
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      if (is_verified(find_serving_report(model, shard, replica, space))) {
        ++ready_count;
      } else if (is_searchable(replica)) {
        return fmt::format("shard {} on {} is not ready", shard.route.shard(), replica.node());
      }
    }
    if (!shard.record ||
        ready_count < compute_majority(shard.record->configuration().activated().members())) {
      return fmt::format("shard {} has no ready majority", shard.route.shard());
    }
  }
  return {};
}

std::string find_pending_condition(const ClusterModel& model) {
  const proto::ClusterRecord& cluster = model.cluster;
  if (std::string condition = find_member_without_settings(model); !condition.empty()) {
    return condition;
  }
  if (cluster.spaces().has_previous()) {
    if (cluster.is_previous_withdrawn()) {
      return find_unretired_shard(model, cluster.spaces().previous().space());
    }
    return model.observed_time - model.settings_change_time < kRetirementDelay ? "searches are finishing"
                                                                               : "";
  }
  const uint64_t target = cluster.spaces().target().space();
  if (std::string condition = find_member_without_model(model, target); !condition.empty()) {
    return condition;
  }
  // A replica that still has the space from an aborted attempt is about to retire it, and must not count.
  return cluster.is_target_published() ? find_unready_shard(model, target)
                                       : find_replica_with_space(model, target);
}

void end_upgrade(proto::ClusterRecord& cluster, bool is_aborted, uint64_t unix_time_ms) {
  proto::UpgradeOutcome& outcome = *cluster.mutable_last_upgrade();
  outcome.set_space(cluster.spaces().target().space());
  outcome.set_is_aborted(is_aborted);
  outcome.set_finished_unix_ms(unix_time_ms);
  cluster.mutable_spaces()->clear_target();
  cluster.set_is_target_published(false);
}

}  // namespace

UpgradeProgress check_upgrade(const ClusterModel& model) {
  const proto::ClusterRecord& cluster = model.cluster;
  if (cluster.spaces().has_target()) {
    return {cluster.is_target_published() ? "building" : "preparing", find_pending_condition(model)};
  }
  return cluster.spaces().has_previous() ? UpgradeProgress{"retiring", find_pending_condition(model)}
                                         : UpgradeProgress{};
}

Decision plan_upgrade_step(const ClusterModel& model) {
  if (const UpgradeProgress progress = check_upgrade(model);
      progress.stage.empty() || !progress.waiting_for.empty()) {
    return {};
  }
  proto::ClusterRecord cluster = model.cluster;
  proto::SpaceSettings& spaces = *cluster.mutable_spaces();
  std::string log_line;
  if (spaces.has_previous() && !cluster.is_previous_withdrawn()) {
    log_line = fmt::format("retiring space {}", format_model(spaces.previous()));
    cluster.set_is_previous_withdrawn(true);
  } else if (spaces.has_previous()) {
    log_line = fmt::format("space {} is retired", format_model(spaces.previous()));
    spaces.clear_previous();
    cluster.set_is_previous_withdrawn(false);
  } else if (!cluster.is_target_published()) {
    log_line = fmt::format("building space {}", format_model(spaces.target()));
    cluster.set_is_target_published(true);
  } else {
    log_line = fmt::format("switching queries to space {}", format_model(spaces.target()));
    *spaces.mutable_previous() = spaces.active();
    *spaces.mutable_active() = spaces.target();
    end_upgrade(cluster, /*is_aborted=*/false, model.unix_time_ms);
  }
  return make_space_decision(/*min_revision=*/0, std::move(cluster), std::move(log_line));
}

Result<Decision> plan_upgrade_start(const ClusterModel& model, const proto::ModelReference& target) {
  DRIFTLESS_RETURN_IF_ERROR(check_spaces_confirmed(model));
  const proto::SpaceSettings& spaces = model.cluster.spaces();
  if (target.space() == (spaces.has_target() ? spaces.target() : spaces.active()).space()) {
    return Decision();
  }
  if (spaces.has_target()) {
    return make_error(ErrorCode::kConflict, "an upgrade to space {} is in progress: wait for it, or abort it",
                      format_model(spaces.target()));
  }
  if (is_splitting(model)) {
    return make_error(ErrorCode::kConflict, "shards are being split: wait until that has finished");
  }
  DRIFTLESS_RETURN_IF_ERROR(NodeCapacity(model).check_upgrade());
  proto::ClusterRecord cluster = model.cluster;
  *cluster.mutable_spaces()->mutable_target() = target;
  return make_space_decision(model.unix_time_ms, std::move(cluster),
                             fmt::format("preparing space {}", format_model(target)));
}

Result<Decision> plan_upgrade_abort(const ClusterModel& model) {
  proto::ClusterRecord cluster = model.cluster;
  proto::SpaceSettings& spaces = *cluster.mutable_spaces();
  if (!spaces.has_target()) {
    return make_error(ErrorCode::kConflict, "no upgrade is before its switch: the active space is {}",
                      format_model(spaces.active()));
  }
  DRIFTLESS_RETURN_IF_ERROR(check_spaces_confirmed(model));
  std::string log_line = fmt::format("aborting the upgrade to space {}", format_model(spaces.target()));
  if (cluster.is_target_published()) {
    *spaces.mutable_previous() = spaces.target();
    cluster.set_is_previous_withdrawn(true);
  }
  end_upgrade(cluster, /*is_aborted=*/true, model.unix_time_ms);
  return make_space_decision(model.unix_time_ms, std::move(cluster), std::move(log_line));
}

proto::SpaceSettings select_spaces(const proto::ClusterRecord& cluster, proto::MemberRole role) {
  proto::SpaceSettings spaces = cluster.spaces();
  if (role == proto::ROLE_NODE) {
    if (!cluster.is_target_published()) {
      spaces.clear_target();
    }
    if (cluster.is_previous_withdrawn()) {
      spaces.clear_previous();
    }
  } else if (spaces.target().space() == spaces.previous().space()) {
    spaces.clear_previous();
  }
  return spaces;
}

}  // namespace driftless
