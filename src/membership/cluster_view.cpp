#include "membership/cluster_view.h"

#include "replication/configuration.h"
#include "rpc/peer_address.h"

namespace driftless {
namespace {

void encode_commits(const std::map<ShardId, LogPoint>& commits,
                    google::protobuf::Map<uint32_t, proto::LogPoint>& output) {
  for (const auto& [shard, point] : commits) {
    output[to_underlying(shard)] = encode_log_point(point);
  }
}

}  // namespace

std::string get_peer_address(const proto::Member& member) {
  return format_peer_address(member.name(), member.address());
}

const proto::Member* ClusterView::find_member(std::string_view name) const {
  const auto found = members.find(name);
  return found == members.end() ? nullptr : &found->second;
}

std::map<std::string, std::string> ClusterView::list_member_addresses(proto::MemberRole role) const {
  std::map<std::string, std::string> addresses;
  for (const auto& [name, member] : members) {
    if (member.role() == role) {
      addresses[name] = member.address();
    }
  }
  return addresses;
}

std::vector<std::string> ClusterView::list_peer_addresses(std::string_view own_name) const {
  std::vector<std::string> addresses;
  for (const auto& [name, member] : members) {
    if (member.is_alive() && name != own_name) {
      addresses.push_back(get_peer_address(member));
    }
  }
  return addresses;
}

void ClusterView::apply_update(const proto::ViewUpdate& update) {
  ++generation;
  tenure = update.tenure();
  if (update.has_all_members()) {
    members.clear();
  }
  view_version = update.view_version();
  if (update.has_settings()) {
    const proto::ShardMap known_map = settings.shard_map();
    settings = update.settings();
    if (known_map.version() != 0) {
      merge_shard_map(*settings.mutable_shard_map(), known_map);
    }
    shard_map = decode_shard_map(settings.shard_map(), settings.shard_count());
    const auto is_removed = [this](const auto& entry) { return shard_map.is_removed(entry.first); };
    std::erase_if(assignments, is_removed);
    std::erase_if(commits, is_removed);
  }
  for (const proto::Member& member : update.members()) {
    members[member.name()] = member;
  }
  for (const proto::ShardAssignment& assignment : update.assignments()) {
    const ShardId shard{assignment.configuration().shard()};
    if (shard_map.is_removed(shard)) {
      continue;
    }
    proto::ShardAssignment& known = assignments[shard];
    known.set_requested_split_stage(assignment.requested_split_stage());
    known.set_has_repair_grant(assignment.has_repair_grant());
    known.set_is_disk_full(assignment.is_disk_full());
    known.clear_requested_floors();
    if (assignment.has_requested_floors()) {
      *known.mutable_requested_floors() = assignment.requested_floors();
    }
    apply_configuration(assignment.configuration());
  }
  while ((!routes.empty() || !update.routes().empty()) && routes.size() < shard_map.get_shard_id_limit()) {
    const size_t number = routes.size();
    routes.emplace_back().set_shard(number);
  }
  for (const proto::ShardRoute& route : update.routes()) {
    routes.at(route.shard()) = route;
  }
  for (const auto& [shard, point] : update.commits()) {
    apply_commit(ShardId{shard}, decode_log_point(point));
  }
}

bool ClusterView::apply_commit(ShardId shard, LogPoint point) {
  if (shard_map.is_removed(shard)) {
    return false;
  }
  LogPoint& known = commits[shard];
  return std::exchange(known, std::max(known, point)) < point;
}

bool ClusterView::apply_configuration(const proto::ShardConfiguration& configuration) {
  const ShardId shard{configuration.shard()};
  const auto known = assignments.find(shard);
  if (shard_map.is_removed(shard) ||
      !is_newer(configuration, known == assignments.end() ? proto::ShardConfiguration::default_instance()
                                                          : known->second.configuration())) {
    return false;
  }
  *assignments[shard].mutable_configuration() = configuration;
  return true;
}

proto::ViewUpdate ClusterView::to_update() const {
  proto::ViewUpdate update;
  *update.mutable_settings() = settings;
  for (const auto& [name, member] : members) {
    *update.add_members() = member;
  }
  for (const auto& [shard, assignment] : assignments) {
    *update.add_assignments() = assignment;
  }
  update.mutable_routes()->Add(routes.begin(), routes.end());
  encode_commits(commits, *update.mutable_commits());
  return update;
}

void ClusterView::describe_in(proto::HeartbeatRequest& request) const {
  request.set_tenure(tenure);
  request.set_view_version(view_version);
  if (request.base_sequence() != 0) {
    return;
  }
  for (const auto& [name, member] : members) {
    if (member.role() == proto::ROLE_GATEWAY) {
      *request.add_known_gateways() = member;
    }
  }
}

void ClusterView::add_known_decisions(const ClusterView* current_view,
                                      proto::HeartbeatRequest& request) const {
  const bool is_complete = request.base_sequence() == 0;
  if (is_complete) {
    *request.mutable_known_spaces() = settings.spaces();
    *request.mutable_known_shard_map() = settings.shard_map();
    for (const auto& [name, member] : members) {
      *request.add_known_members() = member;
    }
  }
  // A gateway also learns of commits from the primaries.
  if (is_complete || request.member().role() == proto::ROLE_GATEWAY) {
    encode_commits(commits, *request.mutable_known_commits());
  }
  for (const auto& [shard, assignment] : assignments) {
    if (is_complete ||
        (current_view != nullptr && current_view->assignments.contains(shard) &&
         is_newer(assignment.configuration(), current_view->assignments.at(shard).configuration()))) {
      *request.add_known_configurations() = assignment.configuration();
    }
  }
}

}  // namespace driftless
