#include "membership/cluster_state.h"

#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

json::object format_shard(size_t shard, const proto::ShardRoute& route) {
  json::array replicas;
  for (const proto::ReplicaRoute& replica : route.replicas()) {
    replicas.push_back(json::object{{"node", replica.node()},
                                    {"primary", replica.node() == route.primary()},
                                    {"state", get_state_name(replica)},
                                    {"space", format_optional_space(replica.measured_space())}});
  }
  return {{"shard", shard}, {"epoch", route.epoch()}, {"replicas", std::move(replicas)}};
}

json::value format_release(const proto::Member& member) {
  if (!member.has_release()) {
    return nullptr;
  }
  return json::object{{"name", member.release().name()},
                      {"min_cluster_version", member.release().min_cluster_version()},
                      {"max_cluster_version", member.release().max_cluster_version()}};
}

json::array format_members(const ClusterView& view, proto::MemberRole role) {
  json::array members;
  for (const auto& [name, member] : view.members) {
    if (member.role() == role) {
      members.push_back(
          json::object{{"name", name},
                       {"address", member.address()},
                       {"zone", member.zone().empty() ? json::value() : json::value(member.zone())},
                       {"alive", member.is_alive()},
                       {"release", format_release(member)}});
    }
  }
  return members;
}

}  // namespace

std::string_view get_state_name(const proto::ReplicaRoute& replica) {
  if (!replica.is_reachable()) {
    return "unreachable";
  }
  if (replica.is_indexing()) {
    return "indexing";
  }
  switch (replica.state()) {
    case proto::REPLICA_UNVERIFIED:
      return "unverified";
    case proto::REPLICA_VERIFIED:
      return "verified";
    case proto::REPLICA_DRIFTED:
      return "drifted";
    case proto::REPLICA_REPAIRING:
      return "repairing";
    default:
      return "recovering";
  }
}

json::value format_optional_space(uint64_t space) {
  return space == 0 ? json::value() : json::value(format_space_id(SpaceId{space}));
}

json::object format_cluster_state(const ClusterView& view, const proto::ClusterTotals& totals) {
  json::array shards;
  json::array auxiliary_shards;
  for (uint32_t number = 0; number < view.routes.size(); ++number) {
    if (const ShardId shard{number}; !view.shard_map.is_removed(shard)) {
      const bool has_keys = !view.shard_map.is_split(shard) && !view.shard_map.is_pending_child(shard);
      (has_keys ? shards : auxiliary_shards).push_back(format_shard(number, view.routes[number]));
    }
  }
  const proto::SpaceSettings& spaces = view.settings.spaces();
  return {{"space", format_optional_space(spaces.active().space())},
          {"target_space", format_optional_space(spaces.target().space())},
          {"previous_space", format_optional_space(spaces.previous().space())},
          {"passage_count", totals.passage_count()},
          {"drift_alarm_count", totals.drift_alarm_count()},
          {"cluster_id", view.settings.cluster_id()},
          {"cluster_version", std::max(view.settings.cluster_version(), 1U)},
          {"replica_count", view.settings.replica_count()},
          {"active_controller", nullptr},
          {"nodes", format_members(view, proto::ROLE_NODE)},
          {"gateways", format_members(view, proto::ROLE_GATEWAY)},
          {"controllers", format_members(view, proto::ROLE_CONTROLLER)},
          {"shards", std::move(shards)},
          {"auxiliary_shards", std::move(auxiliary_shards)}};
}

}  // namespace driftless
