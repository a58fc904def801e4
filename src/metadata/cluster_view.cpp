#include "metadata/cluster_view.h"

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
  term = update.term();
  if (update.has_all_members()) {
    members.clear();
  }
  view_version = update.view_version();
  if (update.has_settings()) {
    settings = update.settings();
  }
  for (const proto::Member& member : update.members()) {
    members[member.name()] = member;
  }
  for (const proto::ShardAssignment& assignment : update.assignments()) {
    assignments[ShardId{assignment.configuration().shard()}] = assignment;
  }
  for (const proto::ShardRoute& route : update.routes()) {
    routes.resize(settings.shard_count());
    routes.at(route.shard()) = route;
  }
}

void ClusterView::describe_in(proto::HeartbeatRequest& request) const {
  request.set_term(term);
  request.set_view_version(view_version);
  if (request.base_sequence() == 0) {
    *request.mutable_known_spaces() = settings.spaces();
    for (const auto& [shard, assignment] : assignments) {
      *request.add_known_configurations() = assignment.configuration();
    }
  }
}

}  // namespace driftless
