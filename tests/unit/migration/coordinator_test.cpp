#include "migration/moves/coordinator.h"

#include <gmock/gmock.h>

#include "membership/cluster_view.h"
#include "migration/moves/protocol.h"

namespace driftless {
namespace {

proto::ShardMigrationReport make_report(uint32_t shard, proto::MigrationStage stage, uint32_t attempt) {
  proto::ShardMigrationReport report;
  report.set_shard(shard);
  report.mutable_state()->set_stage(stage);
  report.mutable_state()->set_attempt(attempt);
  report.mutable_census()->set_attempt(attempt);
  return report;
}

TEST(MigrationCoordinator, names_a_mismatch_that_repeated_copies_leave) {
  MigrationCoordinator coordinator(2);
  MigrationPlan plan;
  for (uint32_t attempt = 1; attempt <= 4; ++attempt) {
    proto::ShardMigrationReport source = make_report(0, proto::MIGRATION_FROZEN, attempt);
    source.mutable_census()->mutable_outgoing()->set_count(1);
    coordinator.record_report(source);
    coordinator.record_report(make_report(1, proto::MIGRATION_FROZEN, attempt));
    plan = coordinator.plan_migration();
    EXPECT_EQ(plan.command.goal(),
              attempt < 4 ? proto::MigrationCommand::COPY : proto::MigrationCommand::COUNT);
  }
  EXPECT_THAT(plan.progress.blocked_reason, testing::HasSubstr("shard 0 differ: expected count=1"));
  EXPECT_TRUE(plan.shard_map.is_legacy());
}

TEST(MigrationCoordinator, accepts_copies_without_a_source_only_if_that_was_empty) {
  for (const Version frozen_version : {0, 5}) {
    MigrationCoordinator coordinator(2);
    proto::ShardMigrationReport source = make_report(0, proto::MIGRATION_FROZEN, 1);
    source.mutable_state()->set_frozen_version(frozen_version);
    source.mutable_state()->set_copied_version(frozen_version);
    coordinator.record_report(source);
    proto::ShardMigrationReport destination = make_report(1, proto::MIGRATION_FROZEN, 1);
    (*destination.mutable_census()->mutable_incoming())[0].set_count(1);
    coordinator.record_report(destination);
    EXPECT_EQ(coordinator.plan_migration().command.goal(),
              frozen_version == 0 ? proto::MigrationCommand::SEAL : proto::MigrationCommand::COPY);
  }
}

TEST(MigrationCoordinator, begins_another_attempt_if_a_closed_shard_has_to_accept_copies) {
  MigrationCoordinator coordinator(2);
  coordinator.record_report(make_report(0, proto::MIGRATION_FROZEN, 0));
  proto::ShardMigrationReport closed = make_report(1, proto::MIGRATION_FROZEN, 1);
  closed.mutable_state()->set_copied_version(kClosedCopyOffset);
  coordinator.record_report(closed);
  EXPECT_EQ(coordinator.plan_migration().command.attempt(), 2);
  EXPECT_EQ(coordinator.plan_migration().command.attempt(), 2);
}

TEST(MigrationCoordinator, recovers_the_map_after_a_rollback_of_etcd) {
  MigrationCoordinator coordinator(2);
  for (const uint32_t shard : {0, 1}) {
    coordinator.record_report(make_report(shard, proto::MIGRATION_FINISHED, 1));
  }
  const ShardMap map = coordinator.plan_migration().shard_map;
  EXPECT_FALSE(map.is_migrating());

  proto::ViewUpdate update;
  update.mutable_settings()->set_shard_count(2);
  *update.mutable_settings()->mutable_shard_map() = map.encode();
  ClusterView view;
  view.apply_update(update);
  update.mutable_settings()->clear_shard_map();
  view.apply_update(update);
  EXPECT_EQ(view.shard_map.get_version(), map.get_version());
}

}  // namespace
}  // namespace driftless
