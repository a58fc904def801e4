// Some nodes are suspended for a part of each period, and never for as long as a timeout.
#include "replication/suspension_detector.h"
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class SlowNode : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam(), .has_coordinator = true, .failure_timeout = milliseconds(1500)});
    cluster->get_control_plane().set_report_editor(std::bind_front(&SlowNode::edit_report, this));
    cluster->run_for(seconds(1));
    nodes = cluster->get_node_names();
    std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(GetParam() % 3));
  }

  void edit_report(const std::string& node, const proto::SpaceSettings& settings,
                   proto::MemberReport& report) {
    for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
      replica.set_is_node_slow(detectors[node].is_slow());
      replica.set_node_phase(node == stopping_node ? proto::NODE_PHASE_STOPPING : proto::NODE_PHASE_RUNNING);
      if (!unverified_nodes.contains(node)) {
        proto::SpaceReport& space = *replica.mutable_vectors()->add_spaces();
        space.set_space(settings.active().space());
        space.set_measured_space(settings.active().space());
        space.set_state(proto::REPLICA_VERIFIED);
        *report.mutable_embedder()->add_spaces() = space;
      }
    }
  }

  // Sends a write in each tick. Returns the share of them that is acknowledged within 100 ms.
  double run_writes(const NodeList& slow_nodes, seconds duration, milliseconds suspension = milliseconds(900),
                    milliseconds period = seconds(1)) {
    constexpr auto kTick = std::chrono::duration_cast<milliseconds>(SuspensionDetector::kTickInterval);
    const auto prompt_count = std::make_shared<size_t>(0);
    for (milliseconds time{}; time < duration; time += kTick, now += kTick) {
      for (const std::string& node : nodes) {
        const bool is_slow = std::ranges::count(slow_nodes, node) != 0;
        if (is_slow && time % period < suspension) {
          get_node(node).pause_process();
          continue;
        }
        get_node(node).resume_process();
        detectors[node].record_tick(now);
        // A real node sends its overdue heartbeat when it resumes. A simulated one counts timer intervals.
        if (is_slow && time % period == suspension) {
          get_node(node).send_report();
        }
      }
      const std::string request_id = fmt::format("write-{}", ++write_count);
      get_node(get_configuration().primary())
          .submit_write(request_id, [=, this, deadline = now + 2 * kTick](bool is_success) {
            if (is_success) {
              acknowledged_ids.push_back(request_id);
              *prompt_count += now < deadline ? 1 : 0;
            }
          });
      cluster->run_for(kTick);
    }
    return static_cast<double>(*prompt_count) / static_cast<double>(duration / kTick);
  }

  bool is_admitted(const std::string& node) {
    return std::ranges::count(list_serving_nodes(get_configuration()), node) != 0;
  }

  NodeList nodes;  // In an order that depends on the seed, so that each index is the primary for some seeds.
  std::map<std::string, SuspensionDetector> detectors;
  std::set<std::string> unverified_nodes;
  std::string stopping_node;
  std::vector<std::string> acknowledged_ids;
  TimePoint now;
  size_t write_count = 0;
};

TEST_P(SlowNode, delays_no_write_and_returns_at_full_speed) {
  run_writes({nodes[0]}, seconds(6));
  const uint64_t epoch = get_configuration().epoch();
  EXPECT_GT(run_writes({nodes[0]}, seconds(20)), 0.99);
  EXPECT_EQ(get_configuration().epoch(), epoch);
  EXPECT_FALSE(is_admitted(nodes[0]));
  run_writes({}, seconds(12));
  EXPECT_TRUE(is_admitted(nodes[0]));
  expect_recovery_with(NodeList(acknowledged_ids));
}

TEST_P(SlowNode, delays_no_write_by_exiting_after_it_has_reported_that_it_stops) {
  stopping_node = nodes[0];
  run_writes({}, seconds(1));
  EXPECT_FALSE(is_admitted(nodes[0]));
  get_node(nodes[0]).cut_power();
  stopping_node.clear();
  EXPECT_GT(run_writes({}, seconds(5)), 0.99);
  expect_recovery_with(NodeList(acknowledged_ids));
}

TEST_P(SlowNode, stays_evicted_between_slow_phases) {
  run_writes({nodes[0]}, seconds(6));
  const uint64_t epoch = get_configuration().epoch();
  for (int round = 0; round < 3; ++round) {
    run_writes({}, seconds(4));
    run_writes({nodes[0]}, seconds(3));
  }
  EXPECT_EQ(get_configuration().epoch(), epoch);
}

TEST_P(SlowNode, stays_evicted_after_a_restart_of_the_controller) {
  run_writes({nodes[0]}, seconds(6));
  const uint64_t epoch = get_configuration().epoch();
  cluster->get_control_plane().restart_controller(0);
  EXPECT_GT(run_writes({nodes[0]}, seconds(15)), 0.99);
  EXPECT_EQ(get_configuration().epoch(), epoch);
}

TEST_P(SlowNode, is_admitted_again_if_another_node_fails) {
  run_writes({nodes[0]}, seconds(6));
  ASSERT_FALSE(is_admitted(nodes[0]));
  get_node(nodes[1]).cut_power();
  run_writes({nodes[0]}, seconds(10));
  const uint64_t epoch = get_configuration().epoch();
  const size_t acknowledged_count = acknowledged_ids.size();
  run_writes({nodes[0]}, seconds(10));
  EXPECT_TRUE(is_admitted(nodes[0]));
  EXPECT_EQ(get_configuration().epoch(), epoch);
  EXPECT_GT(acknowledged_ids.size(), acknowledged_count + 150);
  run_writes({}, seconds(12));  // Only run_writes() advances the detectors.
  expect_recovery_with(NodeList(acknowledged_ids));
}

TEST_P(SlowNode, is_not_evicted_if_a_majority_is_slow) {
  run_writes({nodes[0], nodes[1]}, seconds(10));
  const uint64_t epoch = get_configuration().epoch();
  run_writes({nodes[0], nodes[1]}, seconds(15));
  EXPECT_EQ(get_configuration().epoch(), epoch);
  EXPECT_EQ(list_serving_nodes(get_configuration()).size(), 3);
  expect_recovery_with(NodeList(acknowledged_ids));
}

TEST_P(SlowNode, is_not_evicted_if_no_other_replica_answers_searches) {
  unverified_nodes = {nodes[1], nodes[2]};
  const uint64_t epoch = get_configuration().epoch();
  run_writes({nodes[0]}, seconds(15));
  EXPECT_EQ(get_configuration().epoch(), epoch);
}

TEST_P(SlowNode, is_not_inferred_from_short_or_rare_suspensions) {
  const uint64_t epoch = get_configuration().epoch();
  run_writes({nodes[0]}, seconds(10), milliseconds(50), milliseconds(100));
  run_writes({nodes[0]}, seconds(20), milliseconds(900), seconds(4));
  EXPECT_EQ(get_configuration().epoch(), epoch);
}

TEST(SuspensionDetector, ignores_one_long_suspension) {
  SuspensionDetector detector;
  detector.record_tick(TimePoint());
  detector.record_tick(TimePoint() + seconds(60));
  EXPECT_FALSE(detector.is_slow());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowNode, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace driftless::simulator
