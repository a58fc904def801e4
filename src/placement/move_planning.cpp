#include "placement/move_planning.h"

#include <algorithm>
#include <tuple>

namespace driftless {
namespace {

bool contains(std::span<const NodeIndex> nodes, NodeIndex node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

std::vector<size_t> count_replicas(const MoveInput& input) {
  std::vector<size_t> counts(input.nodes.size());
  for (const ReplicaSet& replicas : input.placement) {
    for (const NodeIndex node : replicas) {
      ++counts[node];
    }
  }
  return counts;
}

class MovePlanner {
 public:
  MovePlanner(const ZoneRule& rule, const MoveInput& input, const std::optional<Placement>& target,
              size_t max_move_count)
      : rule_(rule),
        input_(input),
        target_(target),
        max_move_count_(max_move_count),
        replica_counts_(count_replicas(input)),
        incoming_counts_(input.nodes.size()),
        outgoing_counts_(input.nodes.size()),
        rooms_(input.rooms),
        zone_receivers_(rule.get_zone_count()) {
    rooms_.resize(input.nodes.size(), kUnknownRoom);
    for (const ShardCondition& shard : input.shards) {
      for (const NodeIndex node : shard.incoming_nodes) {
        count_transfer(shard, node);
      }
    }
    for (NodeIndex node = 0; node < input.nodes.size(); ++node) {
      if (is_eligible(node) || input.nodes[node] == NodeCondition::kFallback) {
        zone_receivers_[rule.get_zone(node)].push_back(node);
      }
    }
  }

  MovePlan plan_moves() && {
    bool is_stable = true;
    for (NodeIndex node = 0; node < input_.nodes.size(); ++node) {
      is_stable &= is_eligible(node) || replica_counts_[node] == 0;
    }
    if (!is_stable) {
      for (size_t shard = 0; shard < input_.shards.size() && moves_.size() < max_move_count_; ++shard) {
        plan_replacement(shard);
      }
    } else if (target_) {
      for (const size_t shard : list_misplaced_shards()) {
        if (moves_.size() < max_move_count_) {
          plan_step(shard);
        }
      }
    }
    return {std::move(moves_), std::move(blocked_moves_)};
  }

 private:
  bool is_eligible(NodeIndex node) const { return input_.nodes[node] == NodeCondition::kEligible; }
  bool is_busy(NodeIndex node) const { return incoming_counts_[node] >= kMaxMovesPerNode; }
  bool lacks_room(size_t shard, NodeIndex node) const {
    return !input_.shards[shard].footprint.fits_in(rooms_[node]);
  }
  bool can_send(const ShardCondition& shard) const {
    return !shard.primary || outgoing_counts_[*shard.primary] < kMaxMovesPerNode;
  }
  std::span<const NodeIndex> get_target_nodes(size_t shard) const {
    return target_ ? (*target_)[shard] : std::span<const NodeIndex>();
  }

  void count_transfer(const ShardCondition& shard, NodeIndex destination) {
    ++incoming_counts_[destination];
    if (shard.primary) {
      ++outgoing_counts_[*shard.primary];
    }
  }

  size_t count_excess_after(size_t shard, NodeIndex source, NodeIndex destination) const {
    ReplicaSet replicas = input_.placement[shard];
    std::ranges::replace(replicas, source, destination);
    return rule_.count_excess(replicas);
  }

  // A shard moves one replica at a time, but a move to a node that has failed is redirected.
  void plan_replacement(size_t shard) {
    const ShardCondition& condition = input_.shards[shard];
    const bool is_moving = !condition.incoming_nodes.empty();
    if (!condition.has_majority || (!is_moving && !can_send(condition))) {
      return;
    }
    for (const bool is_serving : {false, true}) {
      // A serving voter might leave before the last move's source, whose zone would then keep two voters.
      if (is_serving && condition.has_outgoing_voter) {
        return;
      }
      for (const NodeIndex source : is_moving ? condition.incoming_nodes : input_.placement[shard]) {
        if (contains(condition.serving_nodes, source) != is_serving ||
            (input_.nodes[source] != NodeCondition::kDisplaced &&
             !contains(condition.failed_nodes, source))) {
          continue;
        }
        if (const std::optional<NodeIndex> destination = choose_replacement(shard, source)) {
          if (lacks_room(shard, *destination)) {
            block_move(shard, *destination);
          } else if (!is_busy(*destination)) {
            add_move(shard, source, *destination);
          }
          return;
        }
      }
    }
  }

  // Prefers a node of the target, and then the least loaded, even if the move has to wait for it. The result
  // lacks room only if all nodes do.
  std::optional<NodeIndex> choose_replacement(size_t shard, NodeIndex source) const {
    std::optional<std::tuple<bool, size_t, bool, bool, size_t, bool, NodeIndex>> best;
    const auto consider_nodes = [&](std::span<const NodeIndex> nodes, bool is_target) {
      for (const NodeIndex node : nodes) {
        if ((!is_target || is_eligible(node)) && rule_.can_replace(input_.placement[shard], source, node) &&
            !contains(input_.shards[shard].failed_nodes, node)) {
          const std::tuple rank(lacks_room(shard, node), count_excess_after(shard, source, node),
                                !is_eligible(node), !is_target, is_target ? 0 : replica_counts_[node],
                                is_busy(node), node);
          best = std::min(best.value_or(rank), rank);
        }
      }
    };
    consider_nodes(get_target_nodes(shard), true);
    if (!best || std::get<0>(*best)) {
      // While a zone is down, this rejects the nodes of each other zone at once.
      for (const std::vector<NodeIndex>& nodes : zone_receivers_) {
        if (!nodes.empty() && (contains(input_.placement[shard], nodes.front()) ||
                               rule_.can_replace(input_.placement[shard], source, nodes.front()))) {
          consider_nodes(nodes, false);
        }
      }
    }
    return best ? std::optional(std::get<NodeIndex>(*best)) : std::nullopt;
  }

  // Shards that exceed the limit of a zone come first. Those that are nearest to their targets follow,
  // because a shard between two groups costs every search a request.
  std::vector<size_t> list_misplaced_shards() const {
    std::vector<std::tuple<bool, int64_t, size_t>> ranks;
    for (size_t shard = 0; shard < input_.shards.size(); ++shard) {
      const ReplicaSet& replicas = input_.placement[shard];
      if (input_.shards[shard].is_converged && !std::ranges::equal(replicas, get_target_nodes(shard))) {
        ranks.emplace_back(
            rule_.count_excess(replicas) == 0,
            std::ranges::count_if(replicas,
                                  [&](NodeIndex node) { return !contains(get_target_nodes(shard), node); }),
            shard);
      }
    }
    std::ranges::sort(ranks);
    std::vector<size_t> shards(ranks.size());
    std::ranges::transform(ranks, shards.begin(), [](const auto& rank) { return std::get<size_t>(rank); });
    return shards;
  }

  void plan_step(size_t shard) {
    const ReplicaSet& replicas = input_.placement[shard];
    const std::span<const NodeIndex> target = get_target_nodes(shard);
    if (std::ranges::is_permutation(replicas, target)) {
      moves_.push_back({shard, replicas.front(), replicas.front(), {target.begin(), target.end()}});
      return;
    }
    std::optional<std::tuple<bool, size_t, size_t, NodeIndex, NodeIndex>> best;
    for (const NodeIndex source : replicas) {
      for (const NodeIndex destination : target) {
        if (!contains(target, source) && rule_.can_replace(replicas, source, destination)) {
          const std::tuple rank(lacks_room(shard, destination),
                                count_excess_after(shard, source, destination), incoming_counts_[destination],
                                source, destination);
          best = std::min(best.value_or(rank), rank);
        }
      }
    }
    if (!best) {
      return;
    }
    const auto [is_blocked, excess_count, incoming_count, source, destination] = *best;
    if (is_blocked) {
      block_move(shard, destination);
    } else if (!is_busy(destination) && can_send(input_.shards[shard])) {
      add_move(shard, source, destination);
    }
  }

  void block_move(size_t shard, NodeIndex destination) {
    blocked_moves_.push_back(
        {shard, destination, input_.shards[shard].footprint.compute_shortage(rooms_[destination])});
  }

  void add_move(size_t shard, NodeIndex source, NodeIndex destination) {
    ReplicaSet replicas = input_.placement[shard];
    std::ranges::replace(replicas, source, destination);
    const std::span<const NodeIndex> target = get_target_nodes(shard);
    if (std::ranges::is_permutation(replicas, target)) {
      replicas.assign(target.begin(), target.end());
    }
    std::ranges::stable_partition(replicas, [&](NodeIndex node) { return is_eligible(node); });
    ++replica_counts_[destination];
    --replica_counts_[source];
    rooms_[destination] -= input_.shards[shard].footprint;
    count_transfer(input_.shards[shard], destination);
    moves_.push_back({shard, source, destination, std::move(replicas)});
  }

  const ZoneRule& rule_;
  const MoveInput& input_;
  const std::optional<Placement>& target_;
  const size_t max_move_count_;
  // These four are by node, and include the moves that are planned or in progress.
  std::vector<size_t> replica_counts_;
  std::vector<size_t> incoming_counts_;
  std::vector<size_t> outgoing_counts_;
  std::vector<Footprint> rooms_;
  std::vector<std::vector<NodeIndex>> zone_receivers_;  // The eligible and fallback nodes of each zone.
  std::vector<ReplicaMove> moves_;
  std::vector<BlockedMove> blocked_moves_;
};

}  // namespace

std::vector<NodeIndex> list_target_nodes(const MoveInput& input) {
  const std::vector<size_t> replica_counts = count_replicas(input);
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < input.nodes.size(); ++node) {
    if (input.nodes[node] == NodeCondition::kEligible ||
        (input.nodes[node] == NodeCondition::kAbsent && replica_counts[node] > 0)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

MovePlan plan_moves(const ZoneRule& rule, const MoveInput& input, const std::optional<Placement>& target,
                    size_t max_move_count) {
  return MovePlanner(rule, input, target, max_move_count).plan_moves();
}

}  // namespace driftless
