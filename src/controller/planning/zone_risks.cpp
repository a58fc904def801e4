#include "controller/planning/zone_risks.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/configuration.h"

namespace driftless {
namespace {

using ZoneRisks = std::map<std::string, ZoneRisk>;

bool is_outside(std::string_view zone, std::string_view lost_zone) {
  return !zone.empty() && zone != lost_zone;
}

void assess_shard(const ClusterModel& model, const ShardState& shard, ZoneRisks& risks) {
  std::vector<std::string_view> serving_zones;
  std::vector<std::string_view> searchable_zones;
  for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
    if (replica.is_serving()) {
      serving_zones.push_back(model.members.at(replica.node()).member.zone());
      if (is_searchable(replica)) {
        searchable_zones.push_back(serving_zones.back());
      }
    }
  }
  const auto survives_loss = [&](std::string_view lost_zone) {
    const auto remains = [&](std::string_view zone) { return is_outside(zone, lost_zone); };
    return std::ranges::count_if(serving_zones, remains) >= int64_t{shard.route.majority()} &&
           std::ranges::any_of(searchable_zones, remains);
  };
  if (!survives_loss("")) {
    for (auto& [zone, risk] : risks) {
      risk.stopped_shards.push_back(shard.get_id());
    }
    return;
  }
  for (const std::string_view zone : std::set(serving_zones.begin(), serving_zones.end())) {
    if (!survives_loss(zone)) {
      risks.at(std::string(zone)).stopped_shards.push_back(shard.get_id());
    }
  }
}

}  // namespace

std::vector<std::string> ZoneRisk::list_problems() const {
  constexpr size_t kMaxListedShardCount = 5;
  std::vector<std::string> problems;
  if (!stopped_shards.empty()) {
    std::vector<uint32_t> numbers(std::min(stopped_shards.size(), kMaxListedShardCount));
    std::transform(stopped_shards.begin(), stopped_shards.begin() + std::ssize(numbers), numbers.begin(),
                   [](ShardId shard) { return to_underlying(shard); });
    problems.push_back(fmt::format("{} {} no working majority in other zones ({}{})", stopped_shards.size(),
                                   stopped_shards.size() == 1 ? "shard has" : "shards have",
                                   fmt::join(numbers, ", "),
                                   numbers.size() < stopped_shards.size() ? ", ..." : ""));
  }
  if (remaining_gateway_count == 0) {
    problems.emplace_back("no running gateway declares another zone");
  }
  if (remaining_controller_count == 0) {
    problems.emplace_back("no running controller declares another zone");
  }
  if (2 * remaining_etcd_count <= etcd_member_count) {
    problems.push_back(
        fmt::format("etcd needs {} of its {} members, but {} running in another of --etcd-zones",
                    etcd_member_count / 2 + 1, etcd_member_count,
                    fmt::format("{} {}", remaining_etcd_count, remaining_etcd_count == 1 ? "is" : "are")));
  }
  return problems;
}

ZoneRisks assess_zone_risks(const ClusterModel& model, std::span<const EtcdMemberState> etcd_members) {
  ZoneRisks risks;
  std::vector<const proto::Member*> running_members;  // Gateways and controllers.
  for (const auto& [name, state] : model.members) {
    risks[state.member.zone()].node_count += state.is_node() ? 1 : 0;
    if (!state.is_node() && state.member.is_alive()) {
      running_members.push_back(&state.member);
    }
  }
  for (const EtcdMemberState& member : etcd_members) {
    risks.try_emplace(member.zone);
  }
  risks.erase("");
  if (risks.empty()) {
    return risks;
  }
  for (auto& [zone, risk] : risks) {
    for (const proto::Member* member : running_members) {
      (member->role() == proto::ROLE_GATEWAY ? risk.remaining_gateway_count
                                             : risk.remaining_controller_count) +=
          is_outside(member->zone(), zone) ? 1 : 0;
    }
    risk.etcd_member_count = etcd_members.size();
    for (const EtcdMemberState& member : etcd_members) {
      risk.remaining_etcd_count += member.is_alive && is_outside(member.zone, zone) ? 1 : 0;
    }
  }
  for (const ShardState& shard : model.list_shards()) {
    assess_shard(model, shard, risks);
  }
  return risks;
}

}  // namespace driftless
