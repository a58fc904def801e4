#include "controller/planning/release_upgrade.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/cluster_version.h"

namespace driftless {

uint32_t get_recorded_version(const proto::ClusterRecord& cluster) {
  return std::max(cluster.cluster_version(), to_underlying(ClusterVersion::kInitial));
}

Status check_member_release(const ClusterModel& model, const proto::HeartbeatRequest& request) {
  if (!request.member().has_release()) {
    return {};
  }
  const proto::Release& release = request.member().release();
  // After a restore of etcd, the member knows a higher version than the record.
  const uint32_t version = std::max(get_recorded_version(model.cluster), request.known_cluster_version());
  return check_cluster_version(ClusterVersion{version}, "the cluster",
                               {.name = release.name(),
                                .min_version = ClusterVersion{release.min_cluster_version()},
                                .max_version = ClusterVersion{release.max_cluster_version()}});
}

ReleaseUpgrade assess_release_upgrade(const ClusterModel& model) {
  const uint32_t version = get_recorded_version(model.cluster);
  ReleaseUpgrade upgrade{.common_version = UINT32_MAX, .target_version = version};
  for (const auto& [name, state] : model.members) {
    const uint32_t max_version = std::max(version, state.member.release().max_cluster_version());
    upgrade.common_version = std::min(upgrade.common_version, max_version);
    upgrade.target_version = std::max(upgrade.target_version, max_version);
    if (max_version == version) {
      upgrade.outdated_members.push_back(name);
    }
  }
  upgrade.common_version = std::min(upgrade.common_version, upgrade.target_version);
  return upgrade;
}

Result<Decision> plan_upgrade_finalization(const ClusterModel& model) {
  constexpr size_t kMaxListedMemberCount = 10;
  ReleaseUpgrade upgrade = assess_release_upgrade(model);
  const uint32_t version = get_recorded_version(model.cluster);
  if (upgrade.target_version == version) {
    return Decision();
  }
  if (const size_t member_count = upgrade.outdated_members.size(); member_count > 0) {
    upgrade.outdated_members.resize(std::min(member_count, kMaxListedMemberCount));
    return make_error(ErrorCode::kConflict,
                      "{} of {} members do not support cluster version {} ({}{}): start each with the newer "
                      "release, or run `driftless nodes remove NAME` for one that is gone",
                      member_count, model.members.size(), version + 1,
                      fmt::join(upgrade.outdated_members, ", "),
                      member_count > kMaxListedMemberCount ? ", ..." : "");
  }
  // The record of a member, or of this controller itself, may be older than its rollback. In a copy of the
  // cluster it has the address of the original's process, which the next frame would finalize.
  for (const auto& [name, state] : model.members) {
    if (state.sequence == 0) {
      return make_error(
          ErrorCode::kUnavailable,
          "{0} has not reported its release to the active controller: start it, or run `driftless nodes "
          "remove "
          "{0}` if it is gone",
          name);
    }
  }
  Decision decision{
      .log_lines = {fmt::format("the upgrade to cluster version {} is finalized", upgrade.common_version)}};
  proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster() = model.cluster;
  cluster.set_cluster_version(upgrade.common_version);
  return decision;
}

}  // namespace driftless
