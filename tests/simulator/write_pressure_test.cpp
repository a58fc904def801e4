// The writes of some nodes are slow, because of a load or of their hardware.
#include "replication/write_pressure.h"

#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

constexpr WritePathSample kSlowDisk{.log_write_duration = milliseconds(200)};
constexpr WritePathSample kBacklog{.apply_tasks_per_thread = 30};

class WritePressure : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam(), .has_coordinator = true, .failure_timeout = milliseconds(1500)});
    cluster->get_control_plane().set_report_editor(std::bind_front(&WritePressure::edit_report, this));
    cluster->run_for(seconds(1));
    nodes = cluster->get_node_names();
    std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(GetParam() % 3));
    initial_epoch = get_configuration().epoch();
  }

  void edit_report(const std::string& node, const proto::SpaceSettings& settings,
                   proto::MemberReport& report) {
    if (node != previous_release_node) {
      report.mutable_resources()->set_write_pressure(meters[node].get_pressure());
    }
    for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
      proto::SpaceReport& space = *replica.mutable_vectors()->add_spaces();
      space.set_space(settings.active().space());
      space.set_measured_space(settings.active().space());
      space.set_state(proto::REPLICA_VERIFIED);
      *report.mutable_embedder()->add_spaces() = space;
    }
  }

  void set_write_path(const std::string& node, const WritePathSample& sample) {
    samples[node] = sample;
    get_node(node).set_min_sync_delay(std::chrono::duration_cast<SimulatedTime>(sample.log_write_duration));
  }

  // Sends a write in each timer interval. Returns the share of them that is acknowledged within that.
  double run_writes(seconds duration) {
    size_t prompt_count = 0;
    for (milliseconds time{}; time < duration; time += kReplicaTimerInterval) {
      for (const std::string& node : nodes) {
        meters[node].record_sample(samples[node]);
      }
      const std::string request_id = fmt::format("write-{}", ++write_count);
      get_node(get_configuration().primary()).submit_write(request_id, [=, this](bool is_success) {
        if (is_success) {
          acknowledged_ids.push_back(request_id);
        }
      });
      cluster->run_for(kReplicaTimerInterval);
      prompt_count += !acknowledged_ids.empty() && acknowledged_ids.back() == request_id ? 1 : 0;
    }
    return static_cast<double>(prompt_count) / static_cast<double>(duration / kReplicaTimerInterval);
  }

  bool is_admitted(const std::string& node) {
    return std::ranges::count(list_serving_nodes(get_configuration()), node) != 0;
  }

  void expect_recovery() {
    for (const std::string& node : nodes) {
      set_write_path(node, {});
      get_node(node).set_min_apply_delay({});
    }
    run_writes(seconds(25));
    expect_recovery_with(NodeList(acknowledged_ids));
  }

  NodeList nodes;  // In an order that depends on the seed, so that each index is the primary for some seeds.
  std::map<std::string, WritePathSample> samples;
  std::map<std::string, WritePressureMeter> meters;
  std::string previous_release_node;
  std::vector<std::string> acknowledged_ids;
  uint64_t initial_epoch = 0;
  size_t write_count = 0;
};

TEST_P(WritePressure, of_a_slow_disk_evicts_its_node_once) {
  set_write_path(nodes[0], kSlowDisk);
  run_writes(seconds(10));
  ASSERT_FALSE(is_admitted(nodes[0]));
  const uint64_t epoch = get_configuration().epoch();
  for (int round = 0; round < 3; ++round) {
    set_write_path(nodes[0], {});
    EXPECT_GT(run_writes(seconds(10)), 0.99);
    set_write_path(nodes[0], kSlowDisk);
    EXPECT_GT(run_writes(seconds(10)), 0.99);
  }
  EXPECT_EQ(get_configuration().epoch(), epoch);
  expect_recovery();
}

TEST_P(WritePressure, keeps_a_node_evicted_when_its_peers_reach_full_speed) {
  set_write_path(nodes[0], kBacklog);
  set_write_path(nodes[1], {.apply_tasks_per_thread = 0.4});
  run_writes(seconds(10));
  ASSERT_FALSE(is_admitted(nodes[0]));
  const uint64_t epoch = get_configuration().epoch();
  set_write_path(nodes[1], kBacklog);
  run_writes(seconds(20));
  set_write_path(nodes[2], kBacklog);
  run_writes(seconds(40));
  EXPECT_EQ(get_configuration().epoch(), epoch);
  expect_recovery();
}

TEST_P(WritePressure, of_a_load_evicts_a_slow_node_but_none_that_merges_for_a_minute) {
  const auto run_load = [&](double peer_tasks_per_thread, seconds duration) {
    set_write_path(nodes[0], {.apply_tasks_per_thread = 30, .is_loading = true});
    for (const std::string& peer : {nodes[1], nodes[2]}) {
      set_write_path(peer, {.apply_tasks_per_thread = peer_tasks_per_thread, .is_loading = true});
    }
    run_writes(duration);
  };
  run_load(0.9, seconds(150));
  run_load(0.35, seconds(60));
  EXPECT_EQ(get_configuration().epoch(), initial_epoch);
  run_load(0.35, seconds(30));
  EXPECT_FALSE(is_admitted(nodes[0]));
}

TEST_P(WritePressure, costs_no_majority) {
  set_write_path(nodes[0], kSlowDisk);
  run_writes(seconds(10));
  ASSERT_FALSE(is_admitted(nodes[0]));
  get_node(nodes[1]).cut_power();
  run_writes(seconds(10));
  const uint64_t epoch = get_configuration().epoch();
  const size_t acknowledged_count = acknowledged_ids.size();
  run_writes(seconds(30));
  EXPECT_TRUE(is_admitted(nodes[0]));
  EXPECT_EQ(get_configuration().epoch(), epoch);
  EXPECT_GT(acknowledged_ids.size(), acknowledged_count + 550);
  expect_recovery();
}

TEST_P(WritePressure, evicts_nobody_while_a_peer_is_busy_or_reports_none) {
  set_write_path(nodes[0], kBacklog);
  set_write_path(nodes[1], {.apply_tasks_per_thread = 0.7});
  run_writes(seconds(20));
  set_write_path(nodes[1], kSlowDisk);
  run_writes(seconds(20));
  previous_release_node = nodes[1];
  set_write_path(nodes[1], {});
  run_writes(seconds(20));
  EXPECT_EQ(get_configuration().epoch(), initial_epoch);
}

TEST_P(WritePressure, of_short_bursts_evicts_nobody) {
  for (int round = 0; round < 5; ++round) {
    set_write_path(nodes[0], kSlowDisk);
    run_writes(seconds(5));
    set_write_path(nodes[0], {});
    run_writes(seconds(5));
  }
  EXPECT_EQ(get_configuration().epoch(), initial_epoch);
}

TEST_P(WritePressure, of_a_node_that_catches_up_does_not_keep_it_out) {
  set_write_path(nodes[0], kBacklog);
  cut_links_between(nodes[0], {nodes[1], nodes[2]});
  run_writes(seconds(20));
  ASSERT_FALSE(is_admitted(nodes[0]));
  cluster->get_network().restore_links();
  run_writes(seconds(2));
  set_write_path(nodes[0], {});
  run_writes(seconds(2));
  EXPECT_TRUE(is_admitted(nodes[0]));
}

TEST_P(WritePressure, of_a_load_evicts_only_a_member_whose_apply_queue_stands_still) {
  for (size_t index = 0; index < nodes.size(); ++index) {
    set_write_path(nodes[index], kBacklog);
    get_node(nodes[index]).set_min_apply_delay(seconds(8 - 3 * index));
    get_node(nodes[index]).set_apply_queue_shared(true);
  }
  run_writes(seconds(30));
  EXPECT_EQ(get_configuration().epoch(), initial_epoch);
  get_node(nodes[0]).set_apply_queue_shared(false);
  run_writes(seconds(16));
  EXPECT_GT(get_configuration().epoch(), initial_epoch);
  expect_recovery();
}

TEST_P(WritePressure, of_a_long_apply_queue_delays_the_admission_of_a_member) {
  run_writes(seconds(1));
  const std::string node = nodes[0] == get_configuration().primary() ? nodes[1] : nodes[0];
  get_node(node).set_min_apply_delay(seconds(30));
  run_writes(seconds(8));
  ASSERT_FALSE(is_admitted(node));
  get_node(node).set_apply_queue_shared(true);
  run_writes(seconds(8));
  const proto::ReplicaReport report = get_node(get_configuration().primary()).get_replica()->get_report();
  EXPECT_EQ(std::ranges::count(report.stalled_nodes(), node), 1);
  EXPECT_FALSE(is_admitted(node));
}

INSTANTIATE_TEST_SUITE_P(Seeds, WritePressure, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace driftless::simulator
