#include "replication/configuration.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace driftless {

const proto::ShardMember* find_member(const MemberList& members, std::string_view node) {
  for (const auto& member : members) {
    if (member.node() == node) {
      return &member;
    }
  }
  return nullptr;
}

bool is_in_sync(const MemberList& members, std::string_view node, Incarnation incarnation) {
  const auto* member = find_member(members, node);
  return member != nullptr && member->is_in_sync() && member->incarnation() == incarnation;
}

size_t compute_majority(const MemberList& members) {
  return std::count_if(members.begin(), members.end(), [](const auto& member) { return member.is_voter(); }) /
             2 +
         1;
}

size_t compute_quorum_weight(const MemberList& members) {
  size_t total_weight = 0;
  for (const proto::ShardMember& member : members) {
    total_weight += get_vote_weight(member);
  }
  return total_weight / 2 + 1;
}

Status check_write_majority(const MemberList& members, size_t replica_count) {
  const size_t in_sync_count = std::ranges::count_if(members, &proto::ShardMember::is_in_sync);
  if (in_sync_count > replica_count / 2) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "only {} of the shard's {} replicas can store a write, which needs {}: writes wait until the "
      "others are rebuilt, so add nodes if too few remain",
      in_sync_count, replica_count, replica_count / 2 + 1);
}

bool is_activated(const proto::ShardConfiguration& configuration) {
  return configuration.epoch() != 0 && configuration.activated().epoch() == configuration.epoch();
}

LogPoint get_activated_point(const proto::ShardConfiguration& configuration) {
  return {Epoch{configuration.activated().epoch()}, LogPosition{configuration.activated().position()}};
}

bool admits_no_member(const MemberList& previous, const MemberList& next) {
  const auto count_voters = [](const MemberList& members) {
    return std::ranges::count_if(members, &proto::ShardMember::is_voter);
  };
  return count_voters(previous) == count_voters(next) && std::ranges::all_of(next, [&](const auto& member) {
           const auto* earlier = find_member(previous, member.node());
           return (!member.is_in_sync() || is_in_sync(previous, member.node(), member.incarnation())) &&
                  (!member.is_voter() ||
                   (earlier != nullptr && get_vote_weight(*earlier) == get_vote_weight(member)));
         });
}

bool is_eviction_pending(const proto::ShardConfiguration& configuration) {
  const MemberList& activated_members = configuration.activated().members();
  bool has_evicted_member = false;
  for (const auto& previous : activated_members) {
    const auto* member = find_member(configuration.members(), previous.node());
    if (member == nullptr) {
      return false;
    }
    has_evicted_member |= previous.is_in_sync() && !member->is_in_sync();
  }
  return has_evicted_member && admits_no_member(activated_members, configuration.members());
}

bool is_dropped_by(LogPoint point, const proto::EpochStart& start) {
  return point.epoch < Epoch{start.epoch()} &&
         (point.position >= LogPosition{start.position()} ||
          (start.has_previous_epoch() && point.epoch > Epoch{start.previous_epoch()}));
}

bool is_forked(const proto::ShardConfiguration& configuration, LogPoint applied) {
  return std::ranges::any_of(configuration.recoveries(), std::bind_front(is_dropped_by, applied));
}

bool is_serving_member(const proto::ShardConfiguration& configuration, std::string_view node,
                       Incarnation incarnation) {
  return configuration.forked_node().empty() &&
         is_in_sync(configuration.activated().members(), node, incarnation);
}

bool is_newer(const proto::ShardConfiguration& left, const proto::ShardConfiguration& right) {
  return std::pair(left.epoch(), left.activated().epoch()) >
         std::pair(right.epoch(), right.activated().epoch());
}

std::vector<std::string> list_hosting_nodes(const proto::ShardConfiguration& configuration) {
  std::vector<std::string> nodes;
  for (const auto& member : configuration.members()) {
    nodes.push_back(member.node());
  }
  for (const auto& member : configuration.activated().members()) {
    if (find_member(configuration.members(), member.node()) == nullptr) {
      nodes.push_back(member.node());
    }
  }
  return nodes;
}

std::vector<std::string> list_serving_nodes(const proto::ShardConfiguration& configuration) {
  std::vector<std::string> nodes;
  for (const auto& member : configuration.activated().members()) {
    if (member.is_in_sync()) {
      nodes.push_back(member.node());
    }
  }
  return nodes;
}

}  // namespace driftless
