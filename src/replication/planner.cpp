#include "replication/planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replication/configuration.h"
#include "replication/log_survey.h"
#include "replication/readers.h"
#include "replication/recovery_history.h"

namespace driftless {
namespace {

using NodeList = std::vector<std::string>;

// A recovery admits the replicas within this many entries of the longest log at once.
constexpr uint64_t kRecoveryAdmissionLag = 64;

template <typename Container>
bool contains(const Container& nodes, const std::string& node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

NodeList list_voters(const MemberList& members) {
  NodeList nodes;
  for (const auto& member : members) {
    if (member.is_voter()) {
      nodes.push_back(member.node());
    }
  }
  return nodes;
}

enum class StallPolicy : uint8_t { kAvoid, kIgnore };

// Safety rests on five rules:
// 1. The primary holds every committed entry (list_safe_primaries).
// 2. The in-sync set has a majority of the votes (build_configuration).
// 3. The voters differ by at most one from those of the last activated epoch, and only once that
//    activation is published (list_voter_sets), so that a read quorum of any earlier epoch includes a member
//    that knows of it. While two voters share a vote, only one of them may leave.
// 4. That member is the incarnation in the read quorum, or has restarted from its disk
//    (can_old_quorum_survive).
// 5. No incarnation outside the in-sync set can answer a scan without a fence (plan_activation).
// Everything else is preference. Only the operator overrides rules 1, 3, 4 and 5, by declaring disks lost.
class Planner {
 public:
  Planner(const proto::ShardConfiguration& current, const ReplicaReports& reports,
          const NodeList& desired_nodes, const ShardEvidence& evidence, StallPolicy stall_policy)
      : current_(current),
        activated_(current.activated()),
        reports_(reports),
        desired_nodes_(desired_nodes),
        evidence_(evidence),
        survey_(current, reports, evidence),
        forked_node_(survey_.find_forked_node()) {
    if (is_named_incarnation_alive(current.primary()) &&
        survey_.find_report(current.primary())->epoch() == current.epoch()) {
      primary_report_ = *survey_.find_report(current.primary());
    }
    if (stall_policy == StallPolicy::kIgnore) {
      primary_report_.clear_stalled_nodes();
    }
    if (forked_node_) {
      required_primary_ = forked_node_;
    } else if (evidence.history == ActivationHistory::kUncertain) {
      required_primary_ = survey_.find_later_log(list_base_voters());
    }
    const NodeList in_sync_nodes =
        sort_by_preference(activated_.epoch() == 0 ? desired_nodes : list_serving_nodes(current));
    recovered_primary_ =
        required_primary_ ? required_primary_ : survey_.find_recovered_primary(in_sync_nodes);
  }

  ShardPlan plan() const {
    if (forked_node_ &&
        (survey_.find_report(*forked_node_) == nullptr || !are_all_lost(list_serving_nodes(current_)))) {
      return halt_shard();
    }
    if (needs_activation() && is_in_sync_set_healthy()) {
      return plan_activation();
    }
    NodeList primaries = list_safe_primaries();
    std::erase_if(primaries, [&](const auto& node) { return lacks_committed_entries(node); });
    if (primaries.empty()) {
      return {.reason = describe_missing_primary() + describe_renamed_nodes()};
    }
    const auto voter_sets = list_voter_sets();
    for (const auto& primary : primaries) {
      for (const auto& voters : voter_sets) {
        if (auto next = build_configuration(primary, voters)) {
          return compare_with_current(std::move(*next));
        }
      }
    }
    return {.reason = describe_missing_majority() + describe_renamed_nodes()};
  }

 private:
  bool are_all_lost(const NodeList& nodes) const {
    return std::ranges::all_of(nodes, [&](const auto& node) { return survey_.is_lost(node); });
  }

  // Both branches may hold acknowledged writes, so only the operator can give one up.
  ShardPlan halt_shard() const {
    ShardPlan plan{.reason = fmt::format(
                       "{} holds acknowledged writes that [{}] lack, because they restarted from old disks",
                       *forked_node_, fmt::join(list_serving_nodes(current_), ", "))};
    plan.needs_floor = !current_.forked_node().empty();
    if (current_.forked_node().empty() || !current_.primary().empty()) {
      plan.configuration = current_;
      inherit_readers(current_, survey_, evidence_, *plan.configuration);
      plan.configuration->set_epoch(current_.epoch() + 1);
      plan.configuration->clear_primary();
      plan.configuration->set_forked_node(*forked_node_);
    }
    return plan;
  }

  bool lacks_committed_entries(const std::string& node) const {
    return node != forked_node_ && survey_.has_obsolete_log(node);
  }

  bool needs_activation() const {
    if (is_activated(current_) || current_.primary().empty() || lacks_committed_entries(current_.primary()) ||
        current_.forked_node() != forked_node_.value_or("")) {
      return false;
    }
    return !is_eviction_pending(current_) || primary_report_.has_waiting_write() ||
           evidence_.has_corrupt_member;
  }

  // An epoch with the same members lets a node accept configurations again, or delete a replica that has
  // moved.
  bool needs_later_epoch() const {
    return evidence_.max_known_epoch > Epoch{current_.epoch()} ||
           (is_activated(current_) && !survey_.list_unassigned_logs().empty());
  }

  bool is_named_incarnation_alive(const std::string& node) const {
    const auto* member = find_member(current_.members(), node);
    const auto* report = survey_.find_report(node);
    return member != nullptr && report != nullptr && member->incarnation() == report->incarnation();
  }

  bool is_stalled(const std::string& node) const {
    return is_named_incarnation_alive(node) && contains(primary_report_.stalled_nodes(), node);
  }

  // A greater rank means that less has to be copied to the node, which must have reported.
  std::pair<bool, LogPoint> rank_node(const std::string& node) const {
    return {survey_.is_serving(node), get_log_end(*survey_.find_report(node))};
  }

  // Whether the activation waits for this in-sync member to copy committed entries, although another voter
  // has caught up, or has restarted with a longer log.
  bool is_delaying_activation(const std::string& node) const {
    if (is_activated(current_) || primary_report_.prepared_position() != 0 || node == current_.primary() ||
        rank_node(node) >= std::pair(false, survey_.get_committed_point())) {
      return false;
    }
    return std::ranges::any_of(current_.members(), [&](const proto::ShardMember& other) {
      return other.is_voter() && !other.is_in_sync() && survey_.find_report(other.node()) != nullptr &&
             rank_node(other.node()) > rank_node(node) &&
             (!is_named_incarnation_alive(other.node()) ||
              contains(primary_report_.caught_up_nodes(), other.node()));
    });
  }

  // Whether the node can be in sync without delaying writes, as far as the current primary can tell.
  bool is_healthy(const std::string& node) const {
    return is_named_incarnation_alive(node) && !is_stalled(node) &&
           (find_member(current_.members(), node)->is_in_sync()
                ? !is_delaying_activation(node)
                : contains(primary_report_.caught_up_nodes(), node));
  }

  bool is_in_sync_set_healthy() const {
    return std::all_of(current_.members().begin(), current_.members().end(),
                       [&](const auto& member) { return !member.is_in_sync() || is_healthy(member.node()); });
  }

  ShardPlan plan_activation() const {
    const bool is_prepared = primary_report_.prepared_position() != 0;
    const std::vector<proto::ShardMember> readers = list_uninformed_readers(current_, reports_);
    // An epoch that etcd has lost may have had further readers.
    if (!evidence_.floor || evidence_.floor->stored_floor >= Epoch{current_.epoch()} ||
        (readers.empty() && evidence_.history == ActivationHistory::kComplete)) {
      return is_prepared ? activate_epoch(get_owed_floor(current_)) : ShardPlan{};
    }
    ShardPlan plan;
    if (is_prepared && evidence_.floor->is_floor_shard_down) {
      NodeList running_nodes;
      for (const proto::ShardMember& reader : readers) {
        if ((!survey_.has_stopped(reader) || survey_.is_clone_awaited(reader)) &&
            !contains(running_nodes, reader.node())) {
          running_nodes.push_back(reader.node());
        }
      }
      plan = running_nodes.empty() ? activate_epoch(Epoch{current_.epoch()})
                                   : ShardPlan{.reason = describe_readers(running_nodes)};
    }
    // A reader that is alive is about to report the epoch, which saves the floor.
    plan.needs_floor =
        is_prepared || std::ranges::any_of(readers, [&](const proto::ShardMember& reader) {
          const auto report = reports_.find(reader.node());
          return report == reports_.end() || report->second.incarnation() != reader.incarnation();
        });
    return plan;
  }

  static std::string describe_readers(const NodeList& nodes) {
    if (contains(nodes, "")) {
      return "writes wait for shard 0, which has to record that the replicas of an epoch that etcd has lost "
             "no longer answer searches";
    }
    return fmt::format(
        "writes wait for shard 0, which has to record that earlier processes of [{}] no longer answer "
        "searches",
        fmt::join(nodes, ", "));
  }

  ShardPlan activate_epoch(Epoch owed_floor) const {
    proto::ShardConfiguration next = current_;
    reset_readers(evidence_.floor && evidence_.floor->stored_floor < owed_floor ? owed_floor : Epoch{}, next);
    next.mutable_activated()->set_epoch(current_.epoch());
    *next.mutable_activated()->mutable_members() = current_.members();
    next.mutable_activated()->set_position(primary_report_.prepared_position());
    next.clear_forked_node();
    update_recoveries(current_, survey_, next);
    return {std::move(next), fmt::format("activated epoch {}", current_.epoch())};
  }

  // Before the first activation nothing is committed, so any replica set will do.
  NodeList list_base_voters() const {
    return activated_.epoch() == 0 ? desired_nodes_ : list_voters(activated_.members());
  }

  NodeList sort_by_preference(NodeList nodes) const {
    std::stable_sort(nodes.begin(), nodes.end(), [&](const std::string& left, const std::string& right) {
      return std::find(desired_nodes_.begin(), desired_nodes_.end(), left) <
             std::find(desired_nodes_.begin(), desired_nodes_.end(), right);
    });
    return nodes;
  }

  // Returns the live nodes that hold every committed entry, the best choice first.
  NodeList list_safe_primaries() const {
    if (required_primary_) {
      return {*required_primary_};
    }
    NodeList nodes;
    const auto add_node = [&](const std::string& node) {
      if (!contains(nodes, node)) {
        nodes.push_back(node);
      }
    };
    const NodeList serving_nodes = sort_by_preference(list_serving_nodes(current_));
    const bool is_primary_alive = is_named_incarnation_alive(current_.primary());
    // The role moves back to a preferred node only while nothing has failed.
    if (is_primary_alive && !is_in_sync_set_healthy()) {
      add_node(current_.primary());
    }
    // Starting after the current primary tries every node in turn while none can reach a majority.
    NodeList candidates = serving_nodes;
    if (const auto primary = std::find(candidates.begin(), candidates.end(), current_.primary());
        !nodes.empty() && primary != candidates.end()) {
      std::rotate(candidates.begin(), primary, candidates.end());
    }
    for (const auto& node : candidates) {
      if (survey_.is_serving(node) && is_healthy(node)) {
        add_node(node);
      }
    }
    for (const auto& node : candidates) {
      if (survey_.is_serving(node)) {
        add_node(node);
      }
    }
    if (recovered_primary_) {
      add_node(*recovered_primary_);
    }
    return nodes;
  }

  // The source and the destination of a move share a vote, so that the others survive the loss of their zone.
  // With an even number of replicas, the others would be no majority before or after the move either.
  NodeList list_half_voters(const NodeList& voters) const {
    const NodeList base = list_base_voters();
    NodeList nodes;
    if (voters == base) {
      for (const proto::ShardMember& member : activated_.members()) {
        if (member.has_half_vote()) {
          nodes.push_back(member.node());
        }
      }
    } else if (voters.size() == desired_nodes_.size() + 1 && base.size() == desired_nodes_.size() &&
               base.size() % 2 == 1) {
      std::ranges::copy_if(voters, std::back_inserter(nodes), [&](const std::string& node) {
        return !contains(base, node) || !contains(desired_nodes_, node);
      });
    }
    return nodes.size() == 2 && voters.size() > 2 ? nodes : NodeList();
  }

  // Whether nodes, which are among voters, have a majority of their votes.
  bool is_quorum(const NodeList& nodes, const NodeList& voters) const {
    const NodeList half_voters = list_half_voters(voters);
    const auto compute_weight = [&](const NodeList& list) {
      return 2 * list.size() -
             std::ranges::count_if(list, [&](const auto& node) { return contains(half_voters, node); });
    };
    return compute_weight(nodes) > compute_weight(voters) / 2;
  }

  // Returns the replica sets that the next epoch may have, the best choice first.
  std::vector<NodeList> list_voter_sets() const {
    if (forked_node_) {
      return {{*forked_node_}};
    }
    const NodeList base = list_base_voters();
    NodeList remaining_voters = base;
    std::erase_if(remaining_voters, [&](const auto& node) { return survey_.is_lost(node); });
    if (!is_quorum(remaining_voters, base)) {
      return {remaining_voters};
    }
    const bool is_published = std::any_of(reports_.begin(), reports_.end(), [&](const auto& entry) {
      return entry.second.activated_epoch() == activated_.epoch() && entry.second.is_activation_published();
    });
    if (activated_.epoch() == 0 || !is_published) {
      return {base};
    }
    std::vector<NodeList> voter_sets;
    const NodeList half_voters = list_half_voters(base);
    if (base.size() <= desired_nodes_.size() && half_voters.empty()) {
      for (const auto& node : desired_nodes_) {
        if (!contains(base, node) && is_healthy(node)) {
          voter_sets.push_back(base);
          voter_sets.back().push_back(node);
        }
      }
      voter_sets.push_back(base);
      return voter_sets;
    }
    // Without another voter, the two that share a vote could be a majority, as the others are now.
    const NodeList& removable_nodes = half_voters.empty() ? base : half_voters;
    const auto add_removals = [&](auto is_removable) {
      for (const auto& node : removable_nodes) {
        if (is_removable(node)) {
          voter_sets.push_back(base);
          std::erase(voter_sets.back(), node);
        }
      }
    };
    const bool are_all_healthy =
        std::all_of(base.begin(), base.end(), [&](const auto& node) { return is_healthy(node); });
    add_removals([&](const auto& node) {
      return !contains(desired_nodes_, node) && (are_all_healthy || !is_healthy(node));
    });
    // The move has been redirected, so it starts again from one voter less.
    if (!half_voters.empty() && std::ranges::any_of(base, [&](const auto& node) {
          return !contains(desired_nodes_, node) && !contains(half_voters, node);
        })) {
      add_removals([&](const auto& node) { return !is_healthy(node); });
      add_removals([&](const auto& node) { return is_healthy(node); });
    }
    voter_sets.push_back(base);
    // The last resort: dropping a failed voter from a set of even size lowers the majority.
    add_removals([&](const auto& node) { return !is_healthy(node); });
    return voter_sets;
  }

  bool is_near_recovered_log(const std::string& node) const {
    const LogPoint end = get_log_end(*survey_.find_report(node));
    const LogPoint best_end = get_log_end(*survey_.find_report(*recovered_primary_));
    return end.epoch == best_end.epoch && end.position + kRecoveryAdmissionLag >= best_end.position;
  }

  // Returns the members that join primary in the in-sync set, or nothing if they would break rule 2 or 4.
  std::optional<NodeList> choose_in_sync_nodes(const std::string& primary, const NodeList& voters) const {
    // The current primary's view of the others says little about their links to another primary, unless its
    // own disk is stalled too: then they are merely as slow as it is, and a new epoch would not help.
    const bool can_use_stalled_nodes = primary != current_.primary() && !is_stalled(current_.primary());
    if (!contains(voters, primary) || (is_stalled(primary) && !can_use_stalled_nodes)) {
      return std::nullopt;
    }
    // A primary that is replaced while it is alive has failed to reach a majority.
    const bool is_replacement = !is_in_sync_set_healthy() && primary != current_.primary();
    const bool is_recovery = primary == recovered_primary_ && primary != current_.primary();
    NodeList nodes{primary};
    NodeList reserve_nodes;
    for (const auto& node : voters) {
      if (node == primary || survey_.find_report(node) == nullptr ||
          (is_stalled(node) && !can_use_stalled_nodes)) {
        continue;
      }
      if (is_replacement && node == current_.primary() && is_named_incarnation_alive(node)) {
        // Swapping the roles within a pair changes neither the link nor the disks that it depends on.
        if (voters.size() > 3 || required_primary_) {
          reserve_nodes.push_back(node);
        }
        continue;
      }
      const bool is_ready = is_healthy(node) || (is_replacement && survey_.is_serving(node)) ||
                            (is_recovery && is_near_recovered_log(node));
      (is_ready ? nodes : reserve_nodes).push_back(node);
    }
    std::stable_sort(reserve_nodes.begin(), reserve_nodes.end(),
                     [&](const auto& left, const auto& right) { return rank_node(left) > rank_node(right); });
    const auto is_sufficient = [&] {
      return is_quorum(nodes, voters) && !survey_.can_old_quorum_survive(nodes);
    };
    for (size_t index = 0; index < reserve_nodes.size() && !is_sufficient(); ++index) {
      nodes.push_back(reserve_nodes[index]);
    }
    return is_sufficient() ? std::optional(nodes) : std::nullopt;
  }

  std::optional<proto::ShardConfiguration> build_configuration(const std::string& primary,
                                                               const NodeList& voters) const {
    const auto in_sync_nodes = choose_in_sync_nodes(primary, voters);
    if (!in_sync_nodes) {
      return std::nullopt;
    }
    const NodeList half_voters = list_half_voters(voters);
    NodeList nodes = voters;
    nodes.insert(nodes.end(), desired_nodes_.begin(), desired_nodes_.end());
    proto::ShardConfiguration next = current_;
    next.set_primary(primary);
    next.set_forked_node(forked_node_.value_or(""));
    // A mark outlasts a report of the marked incarnation, because the replacement may have caught up, and
    // would then look like a restart on the same disk.
    for (proto::ShardMember& member : *next.mutable_activated()->mutable_members()) {
      member.set_is_replaced(member.is_replaced() || survey_.is_replaced(member.node()));
    }
    next.clear_members();
    // Members keep their order, which users see.
    NodeList ordered_nodes = list_hosting_nodes(current_);
    ordered_nodes.insert(ordered_nodes.end(), nodes.begin(), nodes.end());
    for (const auto& node : ordered_nodes) {
      if (!contains(nodes, node) || find_member(next.members(), node) != nullptr) {
        continue;
      }
      auto& member = *next.add_members();
      member.set_node(node);
      member.set_is_voter(contains(voters, node));
      member.set_has_half_vote(contains(half_voters, node));
      member.set_is_in_sync(contains(*in_sync_nodes, node));
      if (const auto* report = survey_.find_report(node)) {
        member.set_incarnation(report->incarnation());
      } else if (const auto* previous = find_member(current_.members(), node)) {
        member.set_incarnation(previous->incarnation());
      }
    }
    return next;
  }

  ShardPlan compare_with_current(proto::ShardConfiguration next) const {
    if (next.SerializeAsString() == current_.SerializeAsString() && !needs_later_epoch()) {
      return {};
    }
    inherit_readers(current_, survey_, evidence_, next);
    // A log is ahead of the configuration only if etcd has lost its data.
    Epoch last_epoch{current_.epoch()};
    for (const auto& [node, report] : reports_) {
      last_epoch = std::max(last_epoch, get_log_end(report).epoch);
    }
    next.set_epoch(to_underlying(get_next_epoch(last_epoch)));
    NodeList in_sync_nodes;
    for (const auto& member : next.members()) {
      if (member.is_in_sync()) {
        in_sync_nodes.push_back(member.node());
      }
    }
    std::string reason = fmt::format("epoch {}: primary={}, in_sync=[{}], voters=[{}], stalled=[{}]",
                                     next.epoch(), next.primary(), fmt::join(in_sync_nodes, ", "),
                                     fmt::join(list_voters(next.members()), ", "),
                                     fmt::join(primary_report_.stalled_nodes(), ", "));
    const bool is_recovery =
        activated_.epoch() != 0 && !survey_.is_serving(next.primary()) &&
        !(next.primary() == current_.primary() && is_named_incarnation_alive(next.primary()));
    return {std::move(next), std::move(reason), is_recovery};
  }

  std::string describe_missing_majority() const {
    std::string reason = fmt::format("no majority of the replica set [{}] is alive and making progress",
                                     fmt::join(list_base_voters(), ", "));
    NodeList replaced_nodes = list_serving_nodes(current_);
    std::erase_if(replaced_nodes, [&](const auto& node) { return !survey_.is_replaced(node); });
    if (!replaced_nodes.empty()) {
      reason += fmt::format(
          "; [{}] started without the shard's log, or on a copy of it, so earlier processes with these names "
          "may still be serving",
          fmt::join(replaced_nodes, ", "));
    }
    return reason;
  }

  std::string describe_missing_primary() const {
    if (activated_.epoch() == 0) {
      return fmt::format("waiting for reports from a majority of [{}]", fmt::join(desired_nodes_, ", "));
    }
    if (survey_.are_only_copies_complete()) {
      return fmt::format(
          "the restarted replicas run on copied directories, which may lack acknowledged writes: waiting for "
          "all "
          "of [{}] to report",
          fmt::join(list_serving_nodes(current_), ", "));
    }
    return fmt::format(
        "no live replica is known to hold every acknowledged write: waiting for {} of [{}] to report, one of "
        "them with a log that reaches position {} of epoch {}",
        compute_majority(activated_.members()), fmt::join(list_serving_nodes(current_), ", "),
        survey_.get_committed_point().position, survey_.get_committed_point().epoch);
  }

  std::string describe_renamed_nodes() const {
    const NodeList nodes = survey_.list_unassigned_logs();
    return nodes.empty()
               ? std::string()
               : fmt::format(
                     "; the data directories of [{}] hold the shard: start each under its earlier --name",
                     fmt::join(nodes, ", "));
  }

  const proto::ShardConfiguration& current_;
  const proto::ActivatedEpoch& activated_;
  const ReplicaReports& reports_;
  const NodeList& desired_nodes_;
  const ShardEvidence& evidence_;
  const LogSurvey survey_;
  const std::optional<std::string> forked_node_;
  // Empty unless the current primary is alive and has reported in the current epoch.
  proto::ReplicaReport primary_report_;
  std::optional<std::string> recovered_primary_;
  std::optional<std::string> required_primary_;
};

}  // namespace

proto::ShardConfiguration create_initial_configuration(ShardId shard, const std::vector<std::string>& nodes) {
  proto::ShardConfiguration configuration;
  configuration.set_shard(to_underlying(shard));
  configuration.set_epoch(1);
  for (const auto& node : nodes) {
    auto& member = *configuration.add_members();
    member.set_node(node);
    member.set_is_voter(true);
  }
  return configuration;
}

ShardPlan plan_configuration(const proto::ShardConfiguration& current, const ReplicaReports& reports,
                             const std::vector<std::string>& desired_nodes, const ShardEvidence& evidence) {
  DRIFTLESS_CHECK(!desired_nodes.empty());
  // After a restore of etcd, only the initial voters are asked whether the shard has ever been activated. So
  // it moves only after their activation, unless a majority of them is lost.
  const NodeList voters = list_voters(current.members());
  const size_t lost_count =
      std::ranges::count_if(voters, [&](const auto& node) { return contains(evidence.lost_nodes, node); });
  if (current.activated().epoch() == 0 && voters != desired_nodes &&
      (evidence.committed != LogPoint{} || lost_count <= voters.size() / 2)) {
    return plan_configuration(current, reports, voters, evidence);
  }
  ShardPlan plan = Planner(current, reports, desired_nodes, evidence, StallPolicy::kAvoid).plan();
  if (!plan.configuration && !plan.reason.empty()) {
    // If no majority is free of stalled members, a slow epoch is better than none.
    if (auto fallback = Planner(current, reports, desired_nodes, evidence, StallPolicy::kIgnore).plan();
        fallback.configuration) {
      plan = std::move(fallback);
    } else {
      plan.needs_floor |= fallback.needs_floor;
    }
  }
  plan.issued_epoch = std::max(Epoch{current.epoch()}, evidence.max_known_epoch);
  // Without a primary no epoch lists new members, so nodes that replace the initial ones would never report.
  const bool has_unlisted_node =
      std::any_of(desired_nodes.begin(), desired_nodes.end(),
                  [&](const auto& node) { return find_member(current.members(), node) == nullptr; });
  if (!plan.configuration && current.activated().epoch() == 0 && has_unlisted_node) {
    plan.configuration = create_initial_configuration(ShardId{current.shard()}, desired_nodes);
    plan.configuration->set_epoch(current.epoch() + 1);
    *plan.configuration->mutable_readers() = current.readers();
    inherit_readers(current, LogSurvey(current, reports, evidence), evidence, *plan.configuration);
    plan.reason =
        fmt::format("epoch {}: initial replicas=[{}]", current.epoch() + 1, fmt::join(desired_nodes, ", "));
  }
  return plan;
}

bool is_converged(const proto::ShardConfiguration& configuration,
                  const std::vector<std::string>& desired_nodes) {
  const auto& members = configuration.members();
  return is_activated(configuration) && configuration.primary() == desired_nodes.front() &&
         static_cast<size_t>(members.size()) == desired_nodes.size() &&
         std::all_of(members.begin(), members.end(), [&](const auto& member) {
           return member.is_in_sync() && contains(desired_nodes, member.node());
         });
}

}  // namespace driftless
