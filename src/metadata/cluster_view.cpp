#include "metadata/cluster_view.h"

#include <utility>

namespace driftless {

const proto::Member* ClusterView::find_member(std::string_view name) const {
  const auto found = members.find(name);
  return found == members.end() ? nullptr : &found->second;
}

std::vector<std::string> ClusterView::list_peer_addresses(std::string_view own_name) const {
  std::vector<std::string> addresses;
  for (const auto& [name, member] : members) {
    if (member.is_alive() && name != own_name) {
      addresses.push_back(member.address());
    }
  }
  return addresses;
}

void ClusterView::apply_update(const proto::ViewUpdate& update) {
  ++generation;
  if (std::exchange(term, update.term()) != update.term()) {
    members.clear();
  }
  view_version = update.view_version();
  if (update.has_settings()) {
    settings = update.settings();
  }
  for (const proto::Member& member : update.members()) {
    members[member.name()] = member;
  }
  for (const std::string& name : update.removed_members()) {
    members.erase(name);
  }
  for (const proto::ShardAssignment& assignment : update.assignments()) {
    assignments[ShardId{assignment.configuration().shard()}] = assignment;
  }
  for (const proto::ShardRoute& route : update.routes()) {
    routes.resize(settings.shard_count());
    routes.at(route.shard()) = route;
  }
}

}  // namespace driftless
