#include "replication/planner.h"

#include <gmock/gmock.h>

#include "replication/configuration.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Epoch kPreviousEpoch{4};
constexpr Epoch kEpoch{5};

// Starts from an activated epoch in which "a", "b" and "c" are in sync, and "a" is the primary.
class Planner : public testing::Test {
 protected:
  Planner() {
    current = create_initial_configuration(ShardId{0}, desired_nodes);
    current.set_epoch(to_underlying(kEpoch));
    current.set_primary("a");
    for (auto& member : *current.mutable_members()) {
      member.set_incarnation(1);
      member.set_is_in_sync(true);
      set_report(member.node(), 1, {});
    }
    record_activation();
  }

  void record_activation() {
    current.mutable_activated()->set_epoch(to_underlying(kEpoch));
    current.mutable_activated()->set_position(10);
    *current.mutable_activated()->mutable_members() = current.members();
  }

  void set_report(const std::string& node, Incarnation incarnation, LogPoint log_end, Epoch epoch = kEpoch) {
    auto& report = reports[node] = {};
    report.set_incarnation(incarnation);
    report.set_epoch(to_underlying(epoch));
    report.set_activated_epoch(to_underlying(epoch));
    report.set_last_epoch(to_underlying(log_end.epoch));
    report.set_last_position(to_underlying(log_end.position));
  }

  ShardPlan plan_next() { return plan_configuration(current, reports, desired_nodes); }

  static std::vector<std::string> list_in_sync_nodes(const ShardPlan& plan) {
    std::vector<std::string> nodes;
    for (const auto& member : plan.configuration.value().members()) {
      if (member.is_in_sync()) {
        nodes.push_back(member.node());
      }
    }
    return nodes;
  }

  std::vector<std::string> desired_nodes{"a", "b", "c"};
  proto::ShardConfiguration current;
  ReplicaReports reports;
};

TEST_F(Planner, keeps_converged_configuration) {
  EXPECT_TRUE(is_converged(current, desired_nodes));
  EXPECT_FALSE(plan_next().configuration);
  EXPECT_EQ(plan_next().reason, "");
}

TEST_F(Planner, fails_over_in_order_of_preference) {
  desired_nodes = {"a", "c", "b"};
  reports.erase("a");
  const ShardPlan plan = plan_next();
  EXPECT_THAT(list_in_sync_nodes(plan), ElementsAre("b", "c"));
  EXPECT_EQ(plan.configuration->primary(), "c");
  EXPECT_EQ(plan.configuration->epoch(), to_underlying(kEpoch) + 1);
  EXPECT_FALSE(is_activated(*plan.configuration));
}

TEST_F(Planner, moves_primary_to_preferred_node) {
  desired_nodes = {"b", "a", "c"};
  EXPECT_THAT(list_in_sync_nodes(plan_next()), ElementsAre("a", "b", "c"));
  EXPECT_EQ(plan_next().configuration->primary(), "b");
}

TEST_F(Planner, removes_stalled_member) {
  reports["a"].add_stalled_nodes("b");
  EXPECT_THAT(list_in_sync_nodes(plan_next()), ElementsAre("a", "c"));
}

TEST_F(Planner, replaces_primary_that_reaches_no_majority) {
  reports["a"].add_stalled_nodes("b");
  reports["a"].add_stalled_nodes("c");
  EXPECT_THAT(list_in_sync_nodes(plan_next()), ElementsAre("b", "c"));
}

TEST_F(Planner, keeps_in_sync_set_at_majority) {
  reports.erase("b");
  reports.erase("c");
  EXPECT_FALSE(plan_next().configuration);
  EXPECT_THAT(plan_next().reason, HasSubstr("no majority"));
}

TEST_F(Planner, admits_only_the_incarnation_that_caught_up) {
  current.mutable_members(2)->set_is_in_sync(false);
  record_activation();
  reports["a"].add_caught_up_nodes("c");
  EXPECT_THAT(list_in_sync_nodes(plan_next()), ElementsAre("a", "b", "c"));
  set_report("c", 2, {});
  EXPECT_THAT(list_in_sync_nodes(plan_next()), ElementsAre("a", "b"));
}

TEST_F(Planner, recovers_from_log_with_highest_epoch) {
  reports.erase("a");
  set_report("b", 2, {kPreviousEpoch, LogPosition{50}});
  set_report("c", 2, {kEpoch, LogPosition{12}});
  EXPECT_THAT(plan_next().reason, HasSubstr("[b] started without the shard's log"));
  set_report("a", 2, {kEpoch, LogPosition{11}});
  EXPECT_EQ(plan_next().configuration.value().primary(), "c");
}

TEST_F(Planner, does_not_elect_outdated_log_that_ends_in_a_greater_epoch) {
  set_report("a", 2, {Epoch{9}, LogPosition{8}});
  proto::EpochStart& start = *reports["a"].add_later_epochs();
  start.set_epoch(9);
  start.set_position(8);
  start.set_previous_epoch(to_underlying(kPreviousEpoch));
  for (const Incarnation incarnation : {1, 2}) {
    set_report("b", incarnation, {kEpoch, LogPosition{12}});
    set_report("c", incarnation, {kEpoch, LogPosition{12}});
    const ShardPlan plan =
        plan_configuration(current, reports, desired_nodes, {.history = ActivationHistory::kUncertain});
    EXPECT_EQ(plan.configuration.value().primary(), "b");
  }
}

TEST_F(Planner, does_not_recover_from_delayed_report_of_earlier_incarnation) {
  reports.erase("a");
  set_report("b", 7, {kPreviousEpoch, LogPosition{9}}, kPreviousEpoch);
  set_report("c", 2, {kEpoch, LogPosition{11}});
  EXPECT_FALSE(plan_next().configuration);
  EXPECT_THAT(plan_next().reason, HasSubstr("waiting for 2 of [a, b, c]"));
}

TEST_F(Planner, changes_voters_only_after_activation_is_published) {
  auto& member = *current.add_members();
  member.set_node("d");
  member.set_incarnation(1);
  record_activation();
  set_report("d", 1, {kEpoch, LogPosition{10}});
  reports["a"].add_caught_up_nodes("d");
  desired_nodes = {"a", "b", "d"};
  EXPECT_FALSE(plan_next().configuration);
  reports["b"].set_is_activation_published(true);
  EXPECT_THAT(list_in_sync_nodes(plan_next()), ElementsAre("a", "b", "c", "d"));
}

}  // namespace
}  // namespace driftless
