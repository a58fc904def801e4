#include "controller/replica_moves.h"

#include <algorithm>
#include <optional>

#include "common/text.h"
#include "replication/configuration.h"
#include "replication/planner.h"

namespace driftless {
namespace {

using NodeList = std::vector<std::string>;

struct NodeLoad {
  // Both count by the desired nodes, so they include the moves in progress.
  size_t replica_count = 0;
  size_t primary_count = 0;
  size_t incoming_count = 0;
  size_t outgoing_count = 0;
  bool is_eligible = false;   // It may receive replicas.
  bool is_displaced = false;  // It has to lose its replicas.
};

NodeList list_desired_nodes(const proto::ShardRecord& shard) {
  return {shard.desired_nodes().begin(), shard.desired_nodes().end()};
}

class MovePlanner {
 public:
  MovePlanner(const ClusterModel& model, Duration rebuild_timeout) : model_(model) {
    for (const auto& [name, state] : model.members) {
      if (state.record) {
        NodeLoad& load = loads_[name];
        load.is_displaced =
            state.record->is_draining() ||
            (!state.member.is_alive() && model.observed_time - state.last_heartbeat_time > rebuild_timeout);
        load.is_eligible = state.is_reporting() && !load.is_displaced;
      }
    }
    for (const ShardState& shard : model.shards) {
      for (const std::string& node : shard.record->desired_nodes()) {
        ++loads_[node].replica_count;
      }
      ++loads_[shard.record->desired_nodes(0)].primary_count;
      for (const std::string& node : list_incoming_nodes(*shard.record)) {
        ++loads_[node].incoming_count;
        ++loads_[shard.route.primary()].outgoing_count;
      }
    }
  }

  Decision plan_moves() && {
    // Balancing waits until every replica is on a node that will keep it.
    const bool is_stable = std::ranges::all_of(loads_, [](const auto& entry) {
      return entry.second.is_eligible || entry.second.replica_count == 0;
    });
    for (const ShardState& shard : model_.shards) {
      if (!decision_.has_capacity() || (is_stable && !has_imbalance())) {
        break;
      }
      if (loads_[shard.route.primary()].outgoing_count < kMaxMovesPerNode || is_moving(shard)) {
        is_stable ? plan_balancing(shard) : plan_replacement(shard);
      }
    }
    return std::move(decision_);
  }

 private:
  static bool is_moving(const ShardState& shard) { return !list_incoming_nodes(*shard.record).empty(); }

  // Returns the least and the greatest replica count of the eligible nodes.
  std::pair<size_t, size_t> compute_load_range() const {
    std::pair<size_t, size_t> range{model_.shards.size(), 0};
    for (const auto& [name, load] : loads_) {
      if (load.is_eligible) {
        range = {std::min(range.first, load.replica_count), std::max(range.second, load.replica_count)};
      }
    }
    return range;
  }

  bool has_imbalance() const {
    const auto [minimum, maximum] = compute_load_range();
    return maximum >= minimum + 2;
  }

  // Returns the least loaded node outside the shard. If that one is busy, the move waits for it.
  std::optional<std::string> choose_destination(const proto::ShardRecord& shard) const {
    std::optional<std::tuple<size_t, size_t, std::string_view>> best;
    for (const auto& [name, load] : loads_) {
      if (load.is_eligible && std::ranges::count(shard.desired_nodes(), name) == 0) {
        const std::tuple rank(load.replica_count, load.incoming_count, std::string_view(name));
        best = std::min(best.value_or(rank), rank);
      }
    }
    if (!best || std::get<1>(*best) >= kMaxMovesPerNode) {
      return std::nullopt;
    }
    return std::string(std::get<2>(*best));
  }

  void plan_replacement(const ShardState& shard) {
    // A shard moves one replica at a time, but a move to a node that has failed is redirected.
    const NodeList candidates =
        is_moving(shard) ? list_incoming_nodes(*shard.record) : list_desired_nodes(*shard.record);
    const auto source =
        std::ranges::find_if(candidates, [&](const auto& node) { return loads_[node].is_displaced; });
    // Without a majority the replica set cannot change, and the failed nodes' disks are needed.
    const proto::ActivatedEpoch& activated = shard.record->configuration().activated();
    const auto serving_count =
        std::ranges::count_if(shard.route.replicas(), &proto::ReplicaRoute::is_serving);
    if (source == candidates.end() || (activated.epoch() != 0 && static_cast<size_t>(serving_count) <
                                                                     compute_majority(activated.members()))) {
      return;
    }
    if (const auto destination = choose_destination(*shard.record)) {
      add_move(shard, *source, *destination, model_.is_alive(*source) ? "draining" : "dead");
    }
  }

  void plan_balancing(const ShardState& shard) {
    const NodeList nodes = list_desired_nodes(*shard.record);
    if (!is_converged(shard.record->configuration(), nodes)) {
      return;
    }
    const std::string source =
        std::ranges::max(nodes, {}, [&](const auto& node) { return loads_[node].replica_count; });
    const auto [minimum, maximum] = compute_load_range();
    const auto destination = choose_destination(*shard.record);
    if (destination && loads_[source].replica_count == maximum &&
        loads_[*destination].replica_count == minimum) {
      add_move(shard, source, *destination, "more loaded");
    }
  }

  void add_move(const ShardState& shard, const std::string& source, const std::string& destination,
                std::string_view source_condition) {
    NodeList nodes = list_desired_nodes(*shard.record);
    --loads_[nodes.front()].primary_count;
    std::ranges::replace(nodes, source, destination);
    std::iter_swap(nodes.begin(), std::ranges::min_element(nodes, {}, [&](const auto& node) {
                     return std::pair(!loads_[node].is_eligible, loads_[node].primary_count);
                   }));
    ++loads_[nodes.front()].primary_count;
    --loads_[source].replica_count;
    ++loads_[destination].replica_count;
    ++loads_[destination].incoming_count;
    ++loads_[shard.route.primary()].outgoing_count;

    proto::ShardRecord& record = *decision_.written.emplace_back().mutable_shard() = *shard.record;
    record.mutable_desired_nodes()->Assign(nodes.begin(), nodes.end());
    decision_.log_lines.push_back(fmt::format("shard {}: moving the replica on {}, which is {}, to {}",
                                              shard.route.shard(), source, source_condition, destination));
  }

  const ClusterModel& model_;
  std::map<std::string, NodeLoad> loads_;
  Decision decision_;
};

Result<const MemberState*> find_node(const ClusterModel& model, const std::string& node) {
  const auto found = model.members.find(node);
  if (found == model.members.end() || !found->second.record) {
    return make_error(ErrorCode::kNotFound, "no node has the name \"{}\"", abbreviate_text(node, 100));
  }
  return &found->second;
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
    for (const std::string& node : nodes) {
      ++counts[node];
    }
  }
  return counts;
}

Result<Decision> plan_drain(const ClusterModel& model, const std::string& node, bool is_draining) {
  const auto state = find_node(model, node);
  DRIFTLESS_RETURN_IF_ERROR(state);
  const auto remaining_count = std::ranges::count_if(model.members, [&](const auto& entry) {
    return entry.first != node && entry.second.record && !entry.second.record->is_draining();
  });
  if (is_draining && remaining_count < model.cluster.replica_count()) {
    return make_error(ErrorCode::kConflict,
                      "draining {} would leave {} nodes for {} replicas a shard: add a node first", node,
                      remaining_count, model.cluster.replica_count());
  }
  Decision decision{
      .log_lines = {fmt::format("{} is {}", node, is_draining ? "draining" : "no longer draining")}};
  (*decision.written.emplace_back().mutable_node() = *(*state)->record).set_is_draining(is_draining);
  return decision;
}

Result<Decision> plan_node_removal(const ClusterModel& model, const std::string& node) {
  const auto state = find_node(model, node);
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (const size_t replica_count = count_hosted_replicas(model)[node]; replica_count > 0) {
    return make_error(ErrorCode::kConflict, "{} still hosts {} replicas: drain it first", node,
                      replica_count);
  }
  if ((*state)->member.is_alive()) {
    return make_error(ErrorCode::kConflict, "{} is still running: stop it first", node);
  }
  Decision decision{.log_lines = {fmt::format("{} is removed", node)}};
  *decision.deleted.emplace_back().mutable_node() = *(*state)->record;
  return decision;
}

}  // namespace driftless
