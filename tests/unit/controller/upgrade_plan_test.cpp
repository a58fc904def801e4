#include "controller/planning/upgrade_plan.h"

#include <gmock/gmock.h>

#include "controller/coordinator/upgrade_progress.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr uint64_t kTargetSpace = 0xb2;

std::set<uint64_t> list_spaces(const SimulatedMember& member) {
  const proto::SpaceSettings& spaces = member.view.settings.spaces();
  std::set<uint64_t> known{spaces.active().space(), spaces.target().space(), spaces.previous().space()};
  known.erase(0);
  return known;
}

class UpgradePlanTest : public testing::Test {
 protected:
  void SetUp() override { cluster.run_for(2s); }

  std::string start_upgrade(uint64_t space) {
    proto::ModelReference target;
    target.set_space(space);
    return cluster.run_command(plan_upgrade_start, target);
  }

  void set_nodes_running(bool is_running) {
    for (const char* name : {"node-0", "node-1", "node-2"}) {
      cluster.members[name].is_running = is_running;
    }
  }

  // Keeps the node's replica of shard 0 unverified in the target space.
  void delay_backfill(const std::string& node) {
    cluster.members[node].edit_report = [](proto::MemberReport& report) {
      for (proto::SpaceReport& space : *report.mutable_replicas(0)->mutable_vectors()->mutable_spaces()) {
        space.set_state(space.space() == kTargetSpace ? proto::REPLICA_UNVERIFIED : space.state());
      }
    };
  }

  // Checks after each step that writes have every digest that a node needs, and searches every space.
  void run_and_check(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += CoordinatorHarness::kStep) {
      cluster.run_for(CoordinatorHarness::kStep);
      const SimulatedMember& gateway = cluster.members["gateway-0"];
      for (const auto& [name, member] : cluster.members) {
        if (member.is_running) {
          ASSERT_TRUE(std::ranges::includes(list_spaces(gateway), list_spaces(member))) << name;
          ASSERT_TRUE(list_spaces(member).contains(gateway.view.settings.spaces().active().space())) << name;
        }
      }
    }
  }

  uint64_t get_active_space() const {
    return cluster.coordinator->get_model().cluster.spaces().active().space();
  }
  UpgradeProgress get_progress() const { return check_upgrade(cluster.coordinator->get_model()); }

  CoordinatorHarness cluster{4, 3, 3};
};

TEST_F(UpgradePlanTest, completes_through_repeated_controller_changes) {
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  for (int tenure = 0; tenure < 6; ++tenure) {
    run_and_check(400ms);
    cluster.start_tenure();
  }
  run_and_check(4s);
  EXPECT_EQ(get_progress().stage, "");
  EXPECT_THAT(list_spaces(cluster.members["gateway-0"]), testing::ElementsAre(kTargetSpace));
}

TEST_F(UpgradePlanTest, estimates_remaining_time_from_total_progress_which_never_falls) {
  float replica_progress = 0;
  for (auto& [name, member] : cluster.members) {
    member.edit_report = [&](proto::MemberReport& report) {
      for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
        for (proto::SpaceReport& space : *replica.mutable_vectors()->mutable_spaces()) {
          if (space.space() == kTargetSpace) {
            space.set_state(proto::REPLICA_UNVERIFIED);
            space.set_progress(replica_progress);
            space.set_remaining_seconds(7000);
          }
        }
      }
    };
  }
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  cluster.run_for(2s);
  for (int second = 0; second < 10; ++second) {
    replica_progress += 0.02F;
    cluster.run_for(1s);
  }
  EXPECT_NEAR(compute_build_progress(cluster.coordinator->get_model()).remaining_seconds, 40, 2);

  replica_progress = 0;
  cluster.run_for(1s);
  EXPECT_NEAR(compute_build_progress(cluster.coordinator->get_model()).progress, 0.2, 0.001);
}

TEST_F(UpgradePlanTest, hides_target_from_nodes_until_gateways_have_loaded_it) {
  cluster.members["gateway-0"].edit_report = [](proto::MemberReport& report) { report.clear_embedder(); };
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  run_and_check(2s);
  EXPECT_THAT(get_progress().waiting_for, HasSubstr("gateway-0 has not loaded"));
  EXPECT_FALSE(list_spaces(cluster.members["node-0"]).contains(kTargetSpace));
}

TEST_F(UpgradePlanTest, switches_with_ready_majority_but_not_before_live_replicas) {
  delay_backfill("node-1");
  delay_backfill("node-2");
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  run_and_check(2s);
  EXPECT_THAT(get_progress().waiting_for, HasSubstr("shard 0 on node-1"));

  cluster.members["node-1"].is_running = false;
  cluster.members["node-2"].is_running = false;
  run_and_check(3s);
  EXPECT_THAT(get_progress().waiting_for, HasSubstr("no ready majority"));

  cluster.start_member("node-1");
  cluster.run_for(2s);
  EXPECT_EQ(get_active_space(), kTargetSpace);
}

TEST_F(UpgradePlanTest, aborts_before_switch_only) {
  delay_backfill("node-1");
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  run_and_check(2s);
  EXPECT_EQ(start_upgrade(kTargetSpace), "");
  EXPECT_THAT(start_upgrade(0xc3), HasSubstr("in progress"));
  ASSERT_EQ(cluster.run_command(plan_upgrade_abort), "");
  run_and_check(2s);
  EXPECT_THAT(list_spaces(cluster.members["gateway-0"]), testing::ElementsAre(kReferenceSpace));

  ASSERT_EQ(start_upgrade(0xc3), "");
  run_and_check(2s);
  EXPECT_THAT(cluster.run_command(plan_upgrade_abort), HasSubstr("no upgrade"));
  EXPECT_EQ(get_active_space(), 0xc3);
}

TEST_F(UpgradePlanTest, keeps_previous_space_while_nodes_do_not_report) {
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  run_and_check(1500ms);
  set_nodes_running(false);
  cluster.run_for(10s);
  EXPECT_THAT(get_progress().waiting_for, HasSubstr("no reporting majority"));
  EXPECT_TRUE(list_spaces(cluster.members["gateway-0"]).contains(kReferenceSpace));
  set_nodes_running(true);
  run_and_check(10s);
  EXPECT_EQ(get_progress().stage, "");
}

TEST_F(UpgradePlanTest, restored_upgrade_does_not_outrank_a_later_one) {
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  run_and_check(1500ms);
  ASSERT_EQ(get_progress().stage, "retiring");
  const auto snapshot = cluster.records;
  ASSERT_EQ(start_upgrade(0xc3), "");
  run_and_check(10s);

  set_nodes_running(false);
  cluster.members["gateway-0"].is_running = false;
  cluster.records = snapshot;
  cluster.start_tenure();
  cluster.run_for(10s);
  EXPECT_THAT(start_upgrade(0xd4), HasSubstr("no majority"));
  set_nodes_running(true);
  cluster.run_for(10s);
  EXPECT_EQ(get_active_space(), 0xc3);
}

TEST_F(UpgradePlanTest, recovers_target_from_gateway_that_reports_after_the_nodes) {
  const auto snapshot = cluster.records;
  SimulatedMember& gateway = cluster.members["gateway-0"];
  gateway.edit_report = [](proto::MemberReport& report) { report.clear_embedder(); };
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  run_and_check(1s);

  gateway.is_running = false;
  cluster.records = snapshot;
  cluster.start_tenure();
  cluster.run_for(5s);
  gateway.is_running = true;
  gateway.edit_report = nullptr;
  cluster.run_for(10s);
  EXPECT_EQ(get_active_space(), kTargetSpace);
}

TEST_F(UpgradePlanTest, returns_to_previous_space_while_it_is_being_retired) {
  ASSERT_EQ(start_upgrade(kTargetSpace), "");
  run_and_check(1500ms);
  ASSERT_EQ(get_progress().stage, "retiring");
  ASSERT_EQ(start_upgrade(kReferenceSpace), "");
  run_and_check(8s);
  EXPECT_EQ(get_progress().stage, "");
  EXPECT_EQ(get_active_space(), kReferenceSpace);
}

}  // namespace
}  // namespace driftless
