#include "controller/planning/disk_health.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace driftless {
namespace {

// Exceeds the time after which a primary has a replica evicted that does not store its log.
constexpr Duration kFileOperationTimeout = std::chrono::seconds(4);
// Keeps the primary role off a node whose disk hangs repeatedly.
constexpr Duration kHungDiskRetention = std::chrono::seconds(10);

// A member that the switch has left behind still lacks the active model.
bool has_unfinished_upgrade(const ClusterModel& model, const MemberState& state) {
  const proto::SpaceSettings& spaces = model.cluster.spaces();
  return spaces.has_target() ||
         find_space_report(state.embedder.spaces(), spaces.active().space()) == nullptr;
}

}  // namespace

std::set<ShardId> track_hung_disks(ClusterModel& model, Duration elapsed) {
  std::set<ShardId> changed_shards;
  for (auto& [name, state] : model.members) {
    if (state.file_operation_id != 0 && model.has_recent_report(state)) {
      state.file_operation_duration += elapsed;
    }
    if (state.file_operation_duration >= kFileOperationTimeout &&
        (state.has_hung_disk || has_unfinished_upgrade(model, state))) {
      state.hung_disk_end_time = model.observed_time + kHungDiskRetention;
    }
    const bool has_hung_disk = model.observed_time < state.hung_disk_end_time;
    if (std::exchange(state.has_hung_disk, has_hung_disk) == has_hung_disk) {
      continue;
    }
    if (has_hung_disk) {
      spdlog::warn("a file operation of {} has not ended within {} s, so the upgrade counts its disk as hung",
                   name, kFileOperationTimeout / std::chrono::seconds(1));
    } else {
      spdlog::info("the disk of {} no longer counts as hung", name);
    }
    for (const auto& [shard, version] : state.assignment_versions) {
      changed_shards.insert(shard);
    }
  }
  return changed_shards;
}

}  // namespace driftless
