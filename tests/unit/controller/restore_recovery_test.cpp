#include "controller/planning/restore_recovery.h"

#include <gmock/gmock.h>

#include "controller/planning/node_removal.h"
#include "controller/planning/upgrade_plan.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class RestoreRecoveryTest : public testing::Test {
 protected:
  // Takes a snapshot, then replaces node-0 by node-3 and upgrades the model, and then restores the snapshot.
  void SetUp() override {
    cluster.run_for(2s);
    const auto snapshot = cluster.records;
    cluster.start_member("node-3");
    cluster.run_for(200ms);
    proto::ModelReference target;
    target.set_space(0xb2);
    ASSERT_EQ(cluster.run_command(plan_drain, "node-0", true), "");
    ASSERT_EQ(cluster.run_command(plan_upgrade_start, target), "");
    cluster.run_for(10s);
    lost_route = cluster.get_route(0);
    cluster.records = snapshot;
    cluster.start_tenure();
  }

  CoordinatorHarness cluster{1, 3, 3};
  proto::ShardRoute lost_route;
};

TEST_F(RestoreRecoveryTest, recovers_configuration_and_space_from_running_members) {
  for (int step = 0; step < 20; ++step) {
    cluster.run_for(CoordinatorHarness::kStep);
    ASSERT_GE(cluster.get_route(0).epoch(), lost_route.epoch());
    ASSERT_EQ(cluster.members["node-1"].view.settings.spaces().active().space(), 0xb2);
  }
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_EQ(cluster.get_route(0).SerializeAsString(), lost_route.SerializeAsString());
  EXPECT_EQ(cluster.records.at("/driftless/state/cluster").cluster().spaces().active().space(), 0xb2);
}

TEST_F(RestoreRecoveryTest, skips_epoch_numbers_that_an_unreachable_node_may_know) {
  cluster.members["node-1"].is_running = false;
  cluster.run_for(4s);
  EXPECT_GT(cluster.get_route(0).epoch(), lost_route.epoch() + 1000);
  EXPECT_TRUE(is_activated(cluster.records.at("/driftless/state/shards/00000").shard().configuration()));
}

TEST_F(RestoreRecoveryTest, blocks_moved_shard_and_keeps_its_data_if_stored_views_are_lost) {
  for (const std::string node : {"node-0", "node-1", "node-2", "node-3"}) {
    cluster.start_member(node);
    cluster.members[node].edit_report = [this, node](proto::MemberReport& report) {
      proto::ReplicaReport& log =
          *(report.replicas().empty() ? report.add_replicas() : report.mutable_replicas(0))->mutable_log();
      log.set_incarnation(cluster.members[node].incarnation);
      log.set_last_epoch(node == "node-0" ? 0 : lost_route.epoch());
      log.set_last_position(node == "node-3" ? 20 : 10);
    };
  }
  cluster.run_for(5s);
  const proto::ShardRecord& record = cluster.records.at("/driftless/state/shards/00000").shard();
  EXPECT_LT(record.configuration().epoch(), lost_route.epoch());
  EXPECT_THAT(cluster.get_state().at_pointer("/shards/0/blocked_reason").as_string().c_str(),
              HasSubstr("move to node-3"));
  EXPECT_TRUE(cluster.members["node-3"].view.assignments.empty());
}

TEST_F(RestoreRecoveryTest, recovers_configuration_and_space_from_stored_views) {
  for (auto& [name, member] : cluster.members) {
    const ClusterView stored_view = member.stored_view;
    cluster.start_member(name, member.role);
    member.stored_view = stored_view;
  }
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_GT(cluster.get_route(0).epoch(), lost_route.epoch());
  EXPECT_EQ(cluster.get_route(0).replicas(2).node(), "node-3");
  EXPECT_EQ(cluster.records.at("/driftless/state/cluster").cluster().spaces().active().space(), 0xb2);
}

TEST(InheritedEpochTest, next_epoch_exceeds_the_clock_unless_every_replica_has_reported) {
  for (const bool has_reported : {false, true}) {
    CoordinatorHarness cluster(1, 3, 3);
    cluster.run_for(2s);
    cluster.start_tenure();
    cluster.run_for(has_reported ? 1s : 0s);
    cluster.members["node-1"].is_running = false;
    cluster.run_for(4s);
    EXPECT_FALSE(cluster.get_route(0).replicas(1).is_serving());
    EXPECT_EQ(cluster.get_route(0).epoch() > 2000, !has_reported);
  }
}

TEST(InheritedEpochTest, heartbeat_from_before_the_tenure_confirms_nothing) {
  constexpr uint64_t kTenure = 7;
  std::vector<proto::StoredRecord> records(1);
  records[0].mutable_cluster()->set_shard_count(1);
  Coordinator coordinator({}, kTenure, records);
  proto::HeartbeatRequest request;
  request.set_incarnation(1);
  request.mutable_member()->set_name("a");
  request.mutable_member()->set_address("a");
  request.mutable_member()->set_is_alive(true);
  request.mutable_report()->add_replicas()->mutable_log()->set_incarnation(1);
  for (const uint64_t tenure : {kTenure - 1, kTenure}) {
    request.set_tenure(tenure);
    request.set_sequence(tenure);
    ASSERT_TRUE(coordinator.handle_heartbeat(request));
    EXPECT_EQ(coordinator.get_model().shards[0].reported_nodes.contains("a"), tenure == kTenure);
  }
}

TEST(InheritedEpochTest, waits_for_majority_of_voters_that_could_have_activated_a_later_epoch) {
  ShardState shard{.record = proto::ShardRecord(), .is_epoch_inherited = true, .reported_nodes = {"a", "b"}};
  *shard.record->mutable_configuration()->mutable_activated()->mutable_members() =
      create_initial_configuration(ShardId{0}, {"a", "b", "c", "d"}).members();
  EXPECT_THAT(check_unconfirmed_configuration(shard), HasSubstr("majority of [a, b, c, d]"));
  shard.reported_nodes.insert("d");
  EXPECT_EQ(check_unconfirmed_configuration(shard), "");
}

TEST(NewTenureTest, keeps_gateway_that_has_not_reported_until_the_failure_timeout) {
  CoordinatorHarness cluster(1, 3, 3);
  cluster.run_for(2s);
  cluster.members["gateway-0"].is_running = false;
  cluster.start_tenure();
  cluster.run_for(500ms);
  const ClusterView& view = cluster.members["node-0"].view;
  ASSERT_FALSE(cluster.coordinator->is_warming_up());
  EXPECT_TRUE(view.members.at("gateway-0").is_alive());
  cluster.run_for(2s);
  EXPECT_FALSE(view.members.at("gateway-0").is_alive());
}

TEST(StaleConfigurationTest, waits_for_every_voter_once_a_log_is_ahead) {
  ShardState shard{.record = proto::ShardRecord(), .max_reported_epoch = Epoch{1}};
  *shard.record->mutable_configuration() = create_initial_configuration(ShardId{0}, {"a", "b", "c"});
  ReplicaReports reports;
  reports["a"].set_last_epoch(1);
  reports["b"].set_last_epoch(1);
  EXPECT_EQ(check_stale_configuration(shard, reports), "");
  reports["b"].set_last_epoch(5);
  shard.max_reported_epoch = Epoch{5};
  EXPECT_THAT(check_stale_configuration(shard, reports), HasSubstr("log of c"));
  reports["c"].set_last_epoch(1);
  EXPECT_EQ(check_stale_configuration(shard, reports), "");
  reports.erase("b");
  EXPECT_THAT(check_stale_configuration(shard, reports), HasSubstr("log of b"));
}

}  // namespace
}  // namespace driftless
