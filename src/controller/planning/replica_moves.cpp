#include "controller/planning/replica_moves.h"

#include <algorithm>
#include <optional>

#include "controller/planning/node_reachability.h"
#include "controller/planning/replica_health.h"
#include "replication/configuration.h"
#include "replication/planner.h"

namespace driftless {
namespace {

using NodeList = std::vector<std::string>;

struct NodeLoad {
  // These three count by the desired nodes, so they include the moves in progress.
  size_t replica_count = 0;
  size_t primary_count = 0;
  std::map<std::string, int64_t> shared_shard_counts;  // By peer.

  size_t incoming_count = 0;
  size_t outgoing_count = 0;
  bool is_eligible = false;   // It may receive replicas.
  bool is_displaced = false;  // It has to lose its replicas.
  // It would be eligible, but a replica has failed on it. It receives only what no eligible node can take.
  bool is_fallback = false;

  bool is_busy() const { return incoming_count >= kMaxMovesPerNode; }
};

NodeList list_desired_nodes(const proto::ShardRecord& shard) {
  return {shard.desired_nodes().begin(), shard.desired_nodes().end()};
}

class MovePlanner {
 public:
  MovePlanner(const ClusterModel& model, Duration rebuild_timeout)
      : model_(model), rebuild_timeout_(rebuild_timeout) {
    for (const auto& [name, state] : model.members) {
      if (state.record) {
        NodeLoad& load = loads_[name];
        load.is_displaced =
            state.record->is_draining() ||
            (!state.member.is_alive() &&
             (state.is_lost() || model.observed_time - state.last_heartbeat_time > rebuild_timeout));
        const bool is_available = state.is_reporting() && !load.is_displaced;
        load.is_fallback = is_available && has_recent_replica_failure(model, state, rebuild_timeout);
        load.is_eligible = is_available && !load.is_fallback;
      }
    }
    for (const ShardState& shard : model.shards) {
      count_shard(list_desired_nodes(*shard.record), 1);
      for (const std::string& node : list_incoming_nodes(*shard.record)) {
        ++loads_[node].incoming_count;
        ++loads_[shard.route.primary()].outgoing_count;
      }
    }
  }

  Decision plan_moves() && {
    // Balancing waits until every replica is on a node that will keep it.
    if (std::ranges::all_of(loads_, [](const auto& entry) {
          return entry.second.is_eligible || entry.second.replica_count == 0;
        })) {
      plan_balancing();
    } else {
      for (const ShardState& shard : model_.shards) {
        plan_replacement(shard);
      }
    }
    return std::move(decision_);
  }

 private:
  bool can_start_move(const ShardState& shard) {
    return decision_.has_capacity() && loads_[shard.route.primary()].outgoing_count < kMaxMovesPerNode;
  }

  // Counts the shards that `node` shares with the shard's nodes other than `source`. Moves prefer a high
  // affinity, which keeps the groups of the initial placement together, and restores them after a rebuild.
  int64_t compute_affinity(const std::string& node, const ShardState& shard, const std::string& source) {
    const std::map<std::string, int64_t>& shared_counts = loads_[node].shared_shard_counts;
    int64_t affinity = 0;
    for (const std::string& peer : shard.record->desired_nodes()) {
      const auto shared = shared_counts.find(peer);
      affinity += peer == source || shared == shared_counts.end() ? 0 : shared->second;
    }
    return affinity;
  }

  void plan_replacement(const ShardState& shard) {
    // A shard moves one replica at a time, but a move to a node that has failed is redirected.
    const NodeList incoming_nodes = list_incoming_nodes(*shard.record);
    const NodeList candidates = incoming_nodes.empty() ? list_desired_nodes(*shard.record) : incoming_nodes;
    const auto source = std::ranges::find_if(candidates, [&](const auto& node) {
      return loads_[node].is_displaced || has_replica_failed(shard, node, rebuild_timeout_);
    });
    // Without a majority the replica set cannot change, and the failed nodes' disks are needed.
    if (source == candidates.end() || (incoming_nodes.empty() && !can_start_move(shard)) ||
        !decision_.has_capacity() ||
        (shard.record->configuration().activated().epoch() != 0 && !shard.has_serving_majority())) {
      return;
    }
    // The least loaded node outside the shard. If that one is busy, the move waits for it.
    std::optional<std::tuple<bool, size_t, bool, int64_t, std::string>> best;
    for (const auto& [name, load] : loads_) {
      if ((load.is_eligible || load.is_fallback) &&
          std::ranges::count(shard.record->desired_nodes(), name) == 0 &&
          !has_replica_failed(shard, name, rebuild_timeout_)) {
        const std::tuple rank(load.is_fallback, load.replica_count, load.is_busy(),
                              -compute_affinity(name, shard, *source), name);
        best = std::min(best.value_or(rank), rank);
      }
    }
    if (best && !loads_[std::get<std::string>(*best)].is_busy()) {
      const std::string_view condition = loads_[*source].is_displaced ? "draining" : "stalled";
      add_move(shard, *source, std::get<std::string>(*best), model_.is_alive(*source) ? condition : "dead");
    }
  }

  // Moves replicas from the most loaded nodes to the least loaded, until their counts differ by at most one.
  // While a dead node may return, only a node with under three quarters of its share receives any.
  void plan_balancing() {
    const size_t eligible_count =
        std::ranges::count_if(loads_, [](const auto& entry) { return entry.second.is_eligible; });
    const bool has_dead_node = std::ranges::any_of(model_.members, [](const auto& entry) {
      return entry.second.record && !entry.second.record->is_draining() && !entry.second.member.is_alive();
    });
    const size_t total_count = model_.shards.size() * model_.cluster.replica_count();
    for (bool has_moved = true; has_moved;) {
      size_t minimum = model_.shards.size();
      size_t maximum = 0;
      for (const auto& [name, load] : loads_) {
        minimum = load.is_eligible ? std::min(minimum, load.replica_count) : minimum;
        maximum = std::max(maximum, load.replica_count);
      }
      const bool is_tolerated = has_dead_node && 4 * minimum * eligible_count >= 3 * total_count;
      has_moved =
          maximum >= minimum + 2 && !is_tolerated && std::ranges::any_of(loads_, [&](const auto& entry) {
            const NodeLoad& load = entry.second;
            return load.is_eligible && load.replica_count == minimum && !load.is_busy() &&
                   plan_move_to(entry.first, maximum);
          });
    }
  }

  // Chooses among the replicas of the nodes that have source_replica_count. Returns false if the best has to
  // wait.
  bool plan_move_to(const std::string& destination, size_t source_replica_count) {
    std::optional<std::tuple<int64_t, bool, ShardId, std::string_view>> best;
    for (const ShardState& shard : model_.shards) {
      if (moved_shards_.contains(shard.get_id()) ||
          std::ranges::count(shard.record->desired_nodes(), destination) != 0 ||
          !is_converged(shard.record->configuration(), list_preferred_nodes(model_, shard))) {
        continue;
      }
      for (const std::string& source : shard.record->desired_nodes()) {
        if (loads_[source].replica_count == source_replica_count) {
          const std::tuple rank(
              compute_affinity(source, shard, source) - compute_affinity(destination, shard, source),
              !can_start_move(shard), shard.get_id(), std::string_view(source));
          best = std::min(best.value_or(rank), rank);
        }
      }
    }
    if (!best || std::get<bool>(*best)) {
      return false;
    }
    add_move(model_.get_shard(std::get<ShardId>(*best)), std::string(std::get<std::string_view>(*best)),
             destination, "more loaded");
    return true;
  }

  // Adds `change` to the load that a shard with these desired nodes causes.
  void count_shard(const NodeList& nodes, int change) {
    loads_[nodes.front()].primary_count += change;
    for (const std::string& node : nodes) {
      NodeLoad& load = loads_[node];
      load.replica_count += change;
      for (const std::string& peer : nodes) {
        load.shared_shard_counts[peer] += peer == node ? 0 : change;
      }
    }
  }

  void add_move(const ShardState& shard, const std::string& source, const std::string& destination,
                std::string_view source_condition) {
    NodeList nodes = list_desired_nodes(*shard.record);
    count_shard(nodes, -1);
    std::ranges::replace(nodes, source, destination);
    std::iter_swap(nodes.begin(), std::ranges::min_element(nodes, {}, [&](const auto& node) {
                     return std::pair(!loads_[node].is_eligible, loads_[node].primary_count);
                   }));
    count_shard(nodes, 1);
    moved_shards_.insert(shard.get_id());
    ++loads_[destination].incoming_count;
    ++loads_[shard.route.primary()].outgoing_count;

    proto::ShardRecord& record = *decision_.written.emplace_back().mutable_shard() = *shard.record;
    record.mutable_desired_nodes()->Assign(nodes.begin(), nodes.end());
    decision_.log_lines.push_back(fmt::format("shard {}: moving the replica on {}, which is {}, to {}",
                                              shard.route.shard(), source, source_condition, destination));
  }

  const ClusterModel& model_;
  const Duration rebuild_timeout_;
  std::map<std::string, NodeLoad> loads_;
  std::set<ShardId> moved_shards_;
  Decision decision_;
};

Status check_remaining_nodes(const ClusterModel& model, const std::string& drained_node) {
  const auto remaining_count = std::ranges::count_if(model.members, [&](const auto& entry) {
    const MemberState& state = entry.second;
    return entry.first != drained_node && state.record && !state.record->is_draining() &&
           state.member.is_alive();
  });
  if (remaining_count < model.cluster.replica_count()) {
    return make_error(
        ErrorCode::kConflict,
        "draining {} would leave {} running nodes for {} replicas a shard: start or add a node first",
        drained_node, remaining_count, model.cluster.replica_count());
  }
  return {};
}

// A replica that a move has created reads its texts after it has copied them, so its report is recent.
bool has_intact_texts(const ClusterModel& model, const ShardState& shard) {
  return shard.has_serving_majority() &&
         std::ranges::all_of(shard.route.replicas(), [&](const proto::ReplicaRoute& replica) {
           const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard.get_id());
           return status == nullptr ? replica.is_lost() : status->vectors().has_intact_texts();
         });
}

// Returns the shards of which a dead node may have the last intact copy of a text, since it cannot hand it
// over.
std::vector<ShardId> list_unchecked_shards(const ClusterModel& model, const MemberState& state) {
  const bool has_reported_all = state.stored_replica_count.value_or(SIZE_MAX) <= state.replicas.size();
  std::vector<ShardId> shards;
  for (const ShardState& shard : model.shards) {
    if (shard.record && (!has_reported_all || state.replicas.contains(shard.get_id())) &&
        !has_intact_texts(model, shard)) {
      shards.push_back(shard.get_id());
    }
  }
  return shards;
}

// Returns why a dead or overdue node that no shard names is still needed, or an empty string.
std::string describe_unchecked_texts(const ClusterModel& model, const MemberState& state) {
  if (state.is_handover_awaited() || model.is_node_gone(state)) {
    return {};
  }
  for (const ShardId shard : list_unchecked_shards(model, state)) {
    if (std::ranges::count(model.get_shard(shard).route.replicas(), state.member.name(),
                           &proto::ReplicaRoute::node) == 0) {
      return fmt::format(
          "not every replica of shard {} has found its texts intact, and {} may have the last copy of one: "
          "if this persists, {}, or remove it with --lost",
          to_underlying(shard), state.member.name(),
          state.member.is_alive() ? "check the node's disk and log" : "start the node");
    }
  }
  return {};
}

}  // namespace

Decision plan_replica_moves(const ClusterModel& model, Duration rebuild_timeout) {
  if (!std::ranges::all_of(model.shards, [](const ShardState& shard) { return shard.record.has_value(); })) {
    return {};
  }
  return MovePlanner(model, rebuild_timeout).plan_moves();
}

std::vector<std::string> list_incoming_nodes(const proto::ShardRecord& shard) {
  const proto::ActivatedEpoch& activated = shard.configuration().activated();
  NodeList nodes;
  for (const std::string& node : shard.desired_nodes()) {
    const proto::ShardMember* member = find_member(activated.members(), node);
    if (activated.epoch() != 0 && (member == nullptr || !member->is_voter())) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::map<std::string, size_t> count_hosted_replicas(const ClusterModel& model) {
  std::map<std::string, size_t> counts;
  for (const ShardState& shard : model.shards) {
    if (!shard.record) {
      continue;
    }
    std::set<std::string> nodes(shard.record->desired_nodes().begin(), shard.record->desired_nodes().end());
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      nodes.insert(replica.node());
    }
    if (const std::string& forked_node = shard.record->configuration().forked_node(); !forked_node.empty()) {
      nodes.insert(forked_node);
    }
    // A moved replica is reported until it has handed over its texts.
    for (const auto& [name, state] : model.members) {
      if (state.replicas.contains(shard.get_id()) && !model.is_node_gone(state) &&
          (state.is_handover_awaited() || !has_intact_texts(model, shard))) {
        nodes.insert(name);
      }
    }
    for (const std::string& node : nodes) {
      ++counts[node];
    }
  }
  for (const auto& [name, state] : model.members) {
    if (!state.record || model.is_node_gone(state)) {
      continue;
    }
    // A node that has not listed its replicas in this tenure is neither drained nor removed.
    const bool needs_listing = state.record->is_draining() || !state.member.is_alive();
    size_t needed_count = state.stored_replica_count.value_or(needs_listing ? 1 : 0);
    if (!state.is_handover_awaited()) {
      needed_count = std::min(needed_count, list_unchecked_shards(model, state).size());
    }
    counts[name] = std::max(counts[name], needed_count);
  }
  return counts;
}

Result<Decision> plan_drain(const ClusterModel& model, const std::string& node, bool is_draining) {
  const auto state = model.find_node(node);
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (is_draining) {
    DRIFTLESS_RETURN_IF_ERROR(check_remaining_nodes(model, node));
  }
  Decision decision{
      .log_lines = {fmt::format("{} is {}", node, is_draining ? "draining" : "no longer draining")}};
  (*decision.written.emplace_back().mutable_node() = *(*state)->record).set_is_draining(is_draining);
  return decision;
}

std::string describe_blocked_drain(const ClusterModel& model, const std::string& node,
                                   Duration rebuild_timeout) {
  if (const Status status = check_remaining_nodes(model, node); !status) {
    return status.error().message;
  }
  for (const ShardState& shard : model.shards) {
    if (std::ranges::count(shard.route.replicas(), node, &proto::ReplicaRoute::node) == 0) {
      continue;
    }
    if (!shard.has_serving_majority()) {
      return fmt::format("shard {} has no serving majority", shard.route.shard());
    }
    for (const std::string& destination : list_incoming_nodes(*shard.record)) {
      if (const auto state = model.find_node(destination);
          state && has_recent_replica_failure(model, **state, rebuild_timeout)) {
        return fmt::format(
            "shard {} moves to {}, on which a replica has stalled: check its disk and its address",
            shard.route.shard(), destination);
      }
    }
  }
  return describe_unchecked_texts(model, model.members.at(node));
}

Result<Decision> plan_node_removal(const ClusterModel& model, const std::string& node) {
  const auto member = model.members.find(node);
  const auto state =
      member != model.members.end() && member->second.member_record ? &member->second : model.find_node(node);
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (const size_t replica_count = count_hosted_replicas(model)[node]; replica_count > 0) {
    if (const std::string reason = describe_unchecked_texts(model, **state); !reason.empty()) {
      return make_error(ErrorCode::kUnavailable, "{}", reason);  // The command repeats the request.
    }
    return make_error(
        ErrorCode::kConflict,
        "{} still hosts {} replicas: drain it first, or add --lost if its disk is gone for good", node,
        replica_count);
  }
  if ((*state)->member.is_alive()) {
    return make_error(ErrorCode::kConflict, "{} is still running: stop it first", node);
  }
  Decision decision{.log_lines = {fmt::format("{} is removed", node)}};
  if ((*state)->is_node()) {
    *decision.deleted.emplace_back().mutable_node() = *(*state)->record;
  } else {
    *decision.deleted.emplace_back().mutable_member() = *(*state)->member_record;
  }
  constexpr int kMaxRemovedNodeCount = 1000;
  proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster() = model.cluster;
  cluster.add_removed_nodes(node);
  if (cluster.removed_nodes_size() > kMaxRemovedNodeCount) {
    cluster.mutable_removed_nodes()->DeleteSubrange(0, 1);
  }
  return decision;
}

}  // namespace driftless
