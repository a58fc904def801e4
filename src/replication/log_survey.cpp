#include "replication/log_survey.h"

#include <algorithm>
#include <functional>
#include <set>

#include "replication/configuration.h"

namespace driftless {

bool LogSurvey::is_declared_lost(const std::string& node) const {
  return std::ranges::count(evidence_.lost_nodes, node) != 0;
}

bool LogSurvey::has_forked_log(const proto::ReplicaReport& report) const {
  return is_forked(current_, decode_log_point(report.applied()));
}

bool LogSurvey::is_report_ambiguous(const std::string& node, const proto::ReplicaReport& report) const {
  const auto* member = find_member(activated_.members(), node);
  return member != nullptr && member->is_in_sync() && member->incarnation() != report.incarnation() &&
         std::max(report.epoch(), report.last_epoch()) < activated_.epoch();
}

const proto::ReplicaReport* LogSurvey::find_report(const std::string& node) const {
  const auto report = reports_.find(node);
  return report == reports_.end() || is_report_ambiguous(node, report->second) ||
                 (is_declared_lost(node) && has_forked_log(report->second))
             ? nullptr
             : &report->second;
}

bool LogSurvey::is_lost(const std::string& node) const {
  return is_declared_lost(node) && find_report(node) == nullptr;
}

bool LogSurvey::is_serving(const std::string& node) const {
  const auto* report = find_report(node);
  return report != nullptr && is_in_sync(activated_.members(), node, report->incarnation());
}

LogPoint LogSurvey::get_committed_point() const {
  return std::max(evidence_.committed, get_activated_point(current_));
}

bool LogSurvey::has_obsolete_log(const std::string& node) const {
  const auto* report = find_report(node);
  return report != nullptr &&
         std::ranges::any_of(report->later_epochs(), std::bind_front(is_dropped_by, get_committed_point()));
}

bool LogSurvey::is_replaced(const std::string& node) const {
  const auto* member = find_member(activated_.members(), node);
  if (member == nullptr || !member->is_in_sync() || is_serving(node)) {
    return false;
  }
  const auto* report = find_report(node);
  if (report == nullptr) {
    return member->is_replaced();
  }
  return member->is_replaced() || get_log_end(*report) < compute_min_restarted_log_end(node) ||
         (report->predecessor().is_copy() &&
          get_predecessor_state(node) == proto::Predecessor::STATE_UNKNOWN);
}

bool LogSurvey::is_reader_replaced(const proto::ShardMember& reader) const {
  const auto* report = find_report(reader.node());
  if (reader.is_replaced() || report == nullptr || report->incarnation() == reader.incarnation()) {
    return reader.is_replaced();
  }
  return report->last_position() == 0 || get_log_end(*report) < get_committed_point() ||
         report->predecessor().is_copy();
}

proto::Predecessor::State LogSurvey::get_predecessor_state(const std::string& node) const {
  const proto::Predecessor& predecessor = find_report(node)->predecessor();
  return is_in_sync(activated_.members(), node, predecessor.incarnation())
             ? predecessor.state()
             : proto::Predecessor::STATE_UNKNOWN;
}

LogPoint LogSurvey::compute_min_restarted_log_end(const std::string& node) const {
  // Every in-sync member has logged what the activated epoch committed. An outdated log counts as a
  // rolled-back disk only if its incarnation has stopped, and no other member's log is unknown.
  const bool is_rolled_back = get_predecessor_state(node) != proto::Predecessor::STATE_UNKNOWN &&
                              std::ranges::all_of(list_serving_nodes(current_), [&](const auto& member) {
                                return find_report(member) != nullptr;
                              });
  const LogPoint committed = get_committed_point();
  const Epoch epoch{activated_.epoch()};
  return committed.epoch == epoch && !is_rolled_back ? committed : LogPoint{.epoch = epoch};
}

bool LogSurvey::are_only_copies_complete() const {
  bool has_complete_copy = false;
  bool has_absent_member = false;
  for (const std::string& node : list_serving_nodes(current_)) {
    const auto* report = find_report(node);
    if (report == nullptr) {
      has_absent_member |= !is_lost(node);
    } else if (is_serving(node)) {
      return false;
    } else if (get_log_end(*report) >= get_committed_point()) {
      if (!report->predecessor().is_copy() ||
          get_predecessor_state(node) == proto::Predecessor::STATE_SHUT_DOWN) {
        return false;
      }
      has_complete_copy = true;
    }
  }
  return has_complete_copy && has_absent_member;
}

bool LogSurvey::has_stopped(const proto::ShardMember& member) const {
  const std::string& node = member.node();
  const auto* report = find_report(node);
  if (report != nullptr && report->incarnation() == member.incarnation()) {
    return false;
  }
  // An incarnation outside the activated epoch has served only if etcd has lost an activation.
  const bool may_serve_later_epoch = evidence_.history == ActivationHistory::kUncertain &&
                                     !is_in_sync(activated_.members(), node, member.incarnation()) &&
                                     is_reader_replaced(member);
  return is_declared_lost(node) || (report != nullptr && report->last_epoch() >= activated_.epoch() &&
                                    !is_replaced(node) && !may_serve_later_epoch);
}

bool LogSurvey::is_clone_awaited(const proto::ShardMember& reader) const {
  const std::string& node = reader.node();
  const auto* report = find_report(node);
  if (report == nullptr || report->incarnation() == reader.incarnation() || is_declared_lost(node)) {
    return false;
  }
  const bool may_be_running = is_in_sync(activated_.members(), node, reader.incarnation())
                                  ? get_predecessor_state(node) == proto::Predecessor::STATE_UNKNOWN
                                  : evidence_.history == ActivationHistory::kUncertain &&
                                        report->predecessor().state() == proto::Predecessor::STATE_UNKNOWN;
  return may_be_running && has_quorum(activated_.members(), [&](const proto::ShardMember& member) {
           return is_serving(member.node());
         });
}

bool LogSurvey::can_old_quorum_survive(const std::vector<std::string>& in_sync_nodes) const {
  const auto may_serve = [&](const proto::ShardMember& member) {
    return member.is_in_sync() && !has_stopped(member) &&
           !(is_serving(member.node()) && std::ranges::count(in_sync_nodes, member.node()) != 0);
  };
  return has_quorum(activated_.members(), may_serve);
}

std::vector<std::string> LogSurvey::list_unassigned_logs() const {
  const std::vector<std::string> hosting_nodes = list_hosting_nodes(current_);
  std::vector<std::string> nodes;
  for (const auto& [node, report] : reports_) {
    if (report.last_position() != 0 && report.last_epoch() >= activated_.epoch() &&
        std::ranges::count(hosting_nodes, node) == 0) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::optional<std::string> LogSurvey::find_forked_node() const {
  for (const auto& [node, report] : reports_) {
    if (has_forked_log(report) && !is_lost(node)) {
      return node;
    }
  }
  std::vector<std::string> candidates{current_.forked_node()};
  for (const proto::EpochStart& recovery : current_.recoveries()) {
    if (is_dropped_by(evidence_.dropped_commit, recovery)) {
      std::ranges::copy_if(recovery.absent_nodes(), std::back_inserter(candidates), [&](const auto& node) {
        return find_member(current_.members(), node) != nullptr;
      });
    }
  }
  const auto found = std::ranges::find_if(candidates, [&](const std::string& node) {
    return !node.empty() && find_report(node) == nullptr && !is_lost(node);
  });
  return found == candidates.end() ? std::nullopt : std::optional(*found);
}

bool LogSurvey::is_confirmed_by_closed_log(const std::string& node, const std::string& closed_node) const {
  const auto found = evidence_.closed_logs.find(closed_node);
  if (found == evidence_.closed_logs.end() || reports_.contains(closed_node) || is_lost(closed_node)) {
    return false;
  }
  const auto& [end, published] = found->second;
  const proto::ReplicaReport& report = *find_report(node);
  // A log that ends before the committed point is outdated, or its report is a delayed one.
  return end >= get_committed_point() && get_log_end(report) >= published &&
         std::ranges::none_of(report.later_epochs(), std::bind_front(is_dropped_by, published));
}

std::optional<std::string> LogSurvey::find_recovered_primary(
    const std::vector<std::string>& in_sync_nodes) const {
  std::optional<std::string> best_node;
  std::set<std::string_view> counted_nodes;
  for (const auto& node : in_sync_nodes) {
    const auto* report = find_report(node);
    if (is_lost(node)) {
      counted_nodes.insert(node);
    }
    // A report that predates the activated epoch may be a delayed one of an earlier incarnation.
    if (report == nullptr || is_serving(node) || report->epoch() < activated_.epoch()) {
      continue;
    }
    counted_nodes.insert(node);
    if (!has_obsolete_log(node) &&
        (!best_node || get_log_end(*report) > get_log_end(*find_report(*best_node)))) {
      best_node = node;
    }
  }
  std::ranges::copy_if(
      in_sync_nodes, std::inserter(counted_nodes, counted_nodes.end()),
      [&](const auto& node) { return best_node && is_confirmed_by_closed_log(*best_node, node); });
  const bool is_quorum = activated_.epoch() == 0
                             ? counted_nodes.size() > in_sync_nodes.size() / 2
                             : has_quorum(activated_.members(), [&](const proto::ShardMember& member) {
                                 return counted_nodes.contains(member.node());
                               });
  if (!best_node || !is_quorum || are_only_copies_complete() ||
      get_log_end(*find_report(*best_node)) < get_committed_point()) {
    return std::nullopt;
  }
  return best_node;
}

std::optional<std::string> LogSurvey::find_later_log(const std::vector<std::string>& voters) const {
  std::optional<std::string> best_node;
  const auto rank_node = [&](const std::string& node) {
    return std::pair(get_log_end(*find_report(node)), node == current_.primary());
  };
  for (const auto& node : voters) {
    const auto* report = find_report(node);
    if (report != nullptr && report->last_epoch() > activated_.epoch() && !has_obsolete_log(node) &&
        (!best_node || rank_node(node) > rank_node(*best_node))) {
      best_node = node;
    }
  }
  return best_node;
}

}  // namespace driftless
