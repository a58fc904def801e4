#include "controller/planning/shard_splits.h"

#include <algorithm>

#include "controller/planning/node_capacity.h"
#include "controller/planning/node_reachability.h"
#include "placement/split_planning.h"
#include "replication/planner.h"

namespace driftless {
namespace {

// Writes wait meanwhile. A gateway that learns of a switch later delays its reads until it has.
constexpr Duration kSwitchAnnouncementTimeout = std::chrono::milliseconds(300);
// The running reads of a retired shard get a refusal, which they handle faster than a missing replica.
constexpr Duration kRemovalDelay = std::chrono::milliseconds(500);
// A node splits one in this many of its replicas at a time, since it holds their passages twice.
constexpr size_t kReplicasPerSplit = 16;
constexpr size_t kMaxSplitsPerNode = 16;

uint32_t count_planned_shards(const ShardMap& map) {
  return map.get_shard_id_limit() - map.get_split_counts().started;
}

bool is_healthy(const ClusterModel& model, const ShardState& shard) {
  return shard.record && is_converged(shard.record->configuration(), list_preferred_nodes(model, shard)) &&
         std::ranges::all_of(shard.route.replicas(), [](const proto::ReplicaRoute& replica) {
           return is_searchable(replica) && !replica.is_indexing();
         });
}

SplitShardEvidence collect_shard_evidence(const ClusterModel& model, ShardId id) {
  const ShardState& shard = model.get_shard(id);
  const proto::ReplicaStatus* primary = model.find_replica(shard.route.primary(), id);
  return {primary == nullptr ? proto::SplitReport() : primary->split(), is_healthy(model, shard),
          shard.can_answer_searches()};
}

bool is_switch_known(const ClusterModel& model, const ShardState& shard) {
  return model.observed_time - shard.switch_time >= kSwitchAnnouncementTimeout ||
         std::ranges::none_of(model.members, [&](const auto& entry) {
           const MemberState& state = entry.second;
           return state.member.role() == proto::ROLE_GATEWAY && state.member.is_alive() &&
                  state.applied_view_version < shard.switch_version;
         });
}

// Returns why the shard's split cannot start, or an empty string.
std::string check_split_start(const ClusterModel& model, const ShardMap& map, ShardId id) {
  if (to_underlying(id) >= model.shards.size() || map.is_in_unfinished_split(id)) {
    return fmt::format("shard {} is still being created", to_underlying(id));
  }
  const ShardState& shard = model.get_shard(id);
  if (!is_healthy(model, shard)) {
    return fmt::format("shard {} has a replica that is not ready", to_underlying(id));
  }
  // Its log may have writes that the shard has lost, which it reports only while the shard exists.
  for (const proto::EpochStart& recovery : shard.record->configuration().recoveries()) {
    for (const std::string& node : recovery.absent_nodes()) {
      if (model.members.contains(node) && !model.is_alive(node)) {
        return fmt::format("shard {} has restarted without {}: start or remove that node", to_underlying(id),
                           node);
      }
    }
  }
  return {};
}

// Adds the children's records to step.decision.
void start_splits(const ClusterModel& model, SplitCounts& counts, SplitStep& step) {
  if (count_planned_shards(model.shard_map) >= model.cluster.target_shard_count()) {
    return;
  }
  const auto is_busy = [&](const std::string& node) {
    const auto& replicas = model.members.at(node).replicas;
    const size_t split_count = std::distance(replicas.lower_bound(ShardId{counts.finished}),
                                             replicas.lower_bound(ShardId{counts.started}));
    return split_count >= std::clamp<size_t>(replicas.size() / kReplicasPerSplit, 1, kMaxSplitsPerNode);
  };
  std::optional<NodeCapacity> node_capacity;
  // One record of the capacity is left for the cluster record.
  for (ShardMap map = model.shard_map.with_split_counts(counts);
       count_planned_shards(map) < model.cluster.target_shard_count() && step.decision.has_capacity(3);
       map = map.with_split_counts(counts)) {
    const ShardId parent{counts.started};
    if (std::string reason = check_split_start(model, map, parent); !reason.empty()) {
      step.waiting_for = step.waiting_for.empty() ? std::move(reason) : step.waiting_for;
      return;
    }
    const auto& nodes = model.get_shard(parent).record->desired_nodes();
    if (std::ranges::any_of(nodes, is_busy)) {
      return;
    }
    if (!node_capacity) {
      node_capacity.emplace(model);
    }
    if (const Status status = node_capacity->check_split(parent); !status) {
      // The end of a running split frees its parent.
      if (counts.finished == counts.started) {
        step.waiting_for = step.shortage = status.error().message;
      }
      return;
    }
    node_capacity->reserve_split(parent);
    for (const ShardId child : map.get_children(parent)) {
      proto::ShardRecord& record = *step.decision.written.emplace_back().mutable_shard();
      *record.mutable_configuration() = create_initial_configuration(child, {nodes.begin(), nodes.end()});
      *record.mutable_desired_nodes() = nodes;
    }
    step.decision.log_lines.push_back(
        fmt::format("shard {}: copying it to shards {} and {}", counts.started++,
                    to_underlying(map.get_children(parent)[0]), to_underlying(map.get_children(parent)[1])));
  }
}

}  // namespace

bool is_splitting(const ClusterModel& model) {
  return model.shard_map.has_unfinished_split() ||
         count_planned_shards(model.shard_map) < model.cluster.target_shard_count();
}

Result<Decision> plan_split_target(const ClusterModel& model, uint32_t target_shard_count) {
  const size_t shard_count = model.shard_map.get_shards().size();
  if (target_shard_count < shard_count || target_shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the shard count is {}: expected {}, which is the present one, to {}",
                      target_shard_count, shard_count, kMaxShardCount);
  }
  if (model.shard_map.is_migrating()) {
    return make_error(ErrorCode::kConflict,
                      "the data of an earlier release is being migrated: wait for that");
  }
  if (model.cluster.spaces().has_target() || model.cluster.spaces().has_previous()) {
    return make_error(ErrorCode::kConflict, "a model upgrade is in progress: wait for it, or abort it");
  }
  if (const ShardId parent{model.shard_map.get_split_counts().started};
      target_shard_count > shard_count && !is_splitting(model) && model.has_shard(to_underlying(parent)) &&
      model.get_shard(parent).record) {
    DRIFTLESS_RETURN_IF_ERROR(NodeCapacity(model).check_split(parent));
  }
  Decision decision{.log_lines = {fmt::format("splitting to {} shards", target_shard_count)}};
  (*decision.written.emplace_back().mutable_cluster() = model.cluster)
      .set_target_shard_count(target_shard_count);
  return decision;
}

SplitStep plan_split_step(const ClusterModel& model) {
  const ShardMap& map = model.shard_map;
  SplitStep step;
  SplitCounts counts = map.get_split_counts();
  SplitEvidence evidence;
  // A split may stall its writes only once the children of all earlier ones accept theirs.
  bool has_turn = true;
  for (uint32_t number = counts.finished; has_turn && number < counts.started; ++number) {
    const ShardId parent{number};
    const auto [lower_child, upper_child] = map.get_children(parent);
    evidence.parent = collect_shard_evidence(model, parent);
    evidence.children = {collect_shard_evidence(model, lower_child),
                         collect_shard_evidence(model, upper_child)};
    evidence.is_switch_known = map.is_split(parent) && is_switch_known(model, model.get_shard(parent));
    SplitPlan plan = plan_split(map, parent, evidence);
    has_turn = plan.may_finish || to_underlying(parent) + 1 < map.get_split_counts().switched;
    step.requested_stages[parent] = plan.parent_stage;
    step.requested_stages[lower_child] = step.requested_stages[upper_child] = plan.child_stage;
    if (step.waiting_for.empty()) {
      step.waiting_for = std::move(plan.waiting_for);
    }
    if (plan.may_switch) {
      step.decision.log_lines.push_back(fmt::format("shard {}: its children replace it", counts.switched++));
    }
    if (const ShardState& shard = model.get_shard(parent);
        plan.may_finish && number == counts.finished &&
        model.observed_time - shard.switch_time >= kRemovalDelay) {
      step.decision.log_lines.push_back(fmt::format("shard {}: the split has finished", counts.finished++));
    }
  }
  // Only after a restore of etcd can an upgrade run beside a target.
  if (!model.cluster.spaces().has_target() && !model.cluster.spaces().has_previous()) {
    start_splits(model, counts, step);
  }
  if (counts != map.get_split_counts()) {
    proto::StoredRecord record;
    *(*record.mutable_cluster() = model.cluster).mutable_shard_map() = map.with_split_counts(counts).encode();
    step.decision.written.insert(step.decision.written.begin(), std::move(record));
  }
  return step;
}

}  // namespace driftless
