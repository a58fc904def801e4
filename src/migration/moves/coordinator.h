// The controller's part in the migration of protocol.h: reports in, commands out. It has no I/O and stores
// nothing, because the shards' reports tell a new controller where the migration stands.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "placement/shard_map.h"
#include "proto/migration.pb.h"

namespace driftless {

struct MigrationProgress {
  std::string_view stage;
  // The completed share of the stage.
  double progress = 0;
  // The first shard that has not completed it.
  std::optional<ShardId> awaited_shard;
  // Set if the migration cannot continue. It has then deleted nothing.
  std::string blocked_reason;
};

struct MigrationPlan {
  // Without primary_addresses.
  proto::MigrationCommand command;
  // The map that the members may use by now.
  ShardMap shard_map;
  MigrationProgress progress;
};

// Lives for one tenure. Not thread-safe.
class MigrationCoordinator {
 public:
  explicit MigrationCoordinator(uint32_t shard_count) : reports_(shard_count) {}

  // Replaces the shard's last report.
  void record_report(proto::ShardMigrationReport report);
  MigrationPlan plan_migration();

 private:
  // Returns the goal that is due until all copies are proven, or nothing once they are.
  std::optional<proto::MigrationCommand::Goal> plan_copy(MigrationProgress& progress);
  // Returns why some passage that moves may lack its copy, or some copy its passage, or an empty string.
  std::string compare_censuses() const;
  // Returns false, and describes the stage in progress, unless get_share is 1 for every report.
  template <typename GetShare>
  bool check_completion(std::string_view stage, MigrationProgress& progress, GetShare get_share) const;

  std::vector<proto::ShardMigrationReport> reports_;  // By shard.
  uint32_t attempt_ = 1;
  std::string last_mismatch_;
  uint32_t mismatch_count_ = 0;  // The copies that have been repeated for last_mismatch_.
};

}  // namespace driftless
