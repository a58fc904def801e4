#include "replication/configuration.h"

#include <algorithm>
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

bool is_activated(const proto::ShardConfiguration& configuration) {
  return configuration.epoch() != 0 && configuration.activated().epoch() == configuration.epoch();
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
