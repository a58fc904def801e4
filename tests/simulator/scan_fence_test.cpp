// Scans that run beside their fences.
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class ScanFence : public Scenario {
 protected:
  void SetUp() override { start_cluster({.fence_broadcast_delay = milliseconds(10)}); }

  // Sends a write and a scan every 300 us. Returns the longest time to a scan's confirmation.
  SimulatedTime scan_during_burst(const std::string& node, SimulatedTime duration) {
    const Scheduler& scheduler = cluster->get_scheduler();
    const SimulatedTime end_time = scheduler.get_time() + duration;
    SimulatedTime max_latency{};
    size_t open_count = 0;
    while (scheduler.get_time() < end_time) {
      const SimulatedTime start_time = scheduler.get_time();
      if (Node& primary = get_node(get_configuration().primary());
          primary.is_running() && !primary.get_replica()->is_proposal_window_full()) {
        primary.submit_write(std::to_string(start_time.count()), [](bool) {});
      }
      ++open_count;
      get_node(node).submit_read(
          [&, start_time](bool is_success) {
            EXPECT_TRUE(is_success);
            max_latency = std::max(max_latency, scheduler.get_time() - start_time);
            --open_count;
          },
          ReadKind::kScan);
      cluster->run_for(std::chrono::microseconds(300));
    }
    wait_until([&] { return open_count == 0; });
    return max_latency;
  }
};

TEST_F(ScanFence, write_burst_with_slow_syncs_neither_delays_nor_repeats_a_scan) {
  for (const auto& node : cluster->get_node_names()) {
    get_node(node).set_min_sync_delay(milliseconds(40));
  }
  for (const auto& node : {"a", "c"}) {
    EXPECT_LT(scan_during_burst(node, milliseconds(500)), milliseconds(5));
  }
  EXPECT_GT(cluster->get_checker().get_acknowledged_position(), LogPosition{500});
  EXPECT_EQ(cluster->get_statistics().repeated_scan_count, 0);
}

TEST_F(ScanFence, write_burst_on_slow_disks_neither_delays_nor_repeats_a_scan) {
  for (const auto& node : cluster->get_node_names()) {
    get_node(node).set_max_disk_delay(milliseconds(40));
  }
  for (const auto& node : {"a", "c"}) {
    EXPECT_LT(scan_during_burst(node, milliseconds(500)), milliseconds(5));
  }
  EXPECT_GT(cluster->get_checker().get_acknowledged_position(), LogPosition{500});
  EXPECT_EQ(cluster->get_statistics().repeated_scan_count, 0);
}

TEST_F(ScanFence, gets_in_a_burst_delay_no_scan_on_a_member_that_applies_slowly) {
  start_cluster({.fence_broadcast_delay = milliseconds(10), .write_back_delay = kLinearizableWriteBackDelay});
  get_node("c").set_min_apply_delay(milliseconds(25));
  for (int round = 0; round < 20; ++round) {
    cluster->get_scheduler().schedule_task(milliseconds(25) * round, [this] {
      get_node("a").submit_read([](bool is_success) { EXPECT_TRUE(is_success); });
    });
  }
  EXPECT_LT(scan_during_burst("c", milliseconds(500)), milliseconds(5));
  EXPECT_EQ(cluster->get_statistics().repeated_scan_count, 0);
}

TEST_F(ScanFence, proposal_window_admits_a_whole_burst_on_slow_disks) {
  for (const auto& node : cluster->get_node_names()) {
    get_node(node).set_min_sync_delay(milliseconds(15));
    get_node(node).set_min_apply_delay(milliseconds(15));
  }
  const LogPosition start_position = get_image("a").get_last_position();
  for (int index = 0; index < 2000; ++index) {
    ASSERT_FALSE(get_node("a").get_replica()->is_proposal_window_full()) << index;
    get_node("a").submit_write(std::to_string(index), [](bool is_success) { EXPECT_TRUE(is_success); });
    cluster->run_for(std::chrono::microseconds(300));
  }
  wait_until([&] { return cluster->get_checker().get_acknowledged_position() == start_position + 2000; });
}

TEST_F(ScanFence, failover_in_a_burst_costs_one_broadcast_delay_and_repeats_no_scan) {
  scan_during_burst("c", milliseconds(50));
  get_node("a").kill_process();
  EXPECT_LT(scan_during_burst("c", milliseconds(1500)), milliseconds(15));
  EXPECT_EQ(list_serving_nodes(get_configuration()), (NodeList{"b", "c"}));
  EXPECT_EQ(cluster->get_statistics().repeated_scan_count, 0);
}

TEST_F(ScanFence, write_is_not_acknowledged_while_a_serving_member_has_not_applied_it) {
  cluster->run_for(milliseconds(10));
  const LogPosition position = get_image("a").get_last_position() + 1;
  get_node("a").submit_write("x", [](bool) {});
  wait_until([&] { return get_image("c").get_last_position() == position; });
  cluster->get_network().cut_link("a", "c");
  cluster->run_for(milliseconds(100));
  ASSERT_TRUE(get_image("a").applied.requests.contains("x"));
  ASSERT_FALSE(get_image("c").applied.requests.contains("x"));
  EXPECT_LT(cluster->get_checker().get_acknowledged_position(), position);

  cluster->cut_controller_links("c");
  wait_until([&] { return cluster->get_checker().get_acknowledged_position() == position; });
  EXPECT_TRUE(is_serving("c"));
  EXPECT_FALSE(read_from("c", seconds(2), ReadKind::kScan));
}

TEST_F(ScanFence, sees_an_unacknowledged_write_that_an_earlier_read_returned) {
  // Only its timeout makes a write visible on b while c has not indexed it.
  start_cluster({.replica = {.visibility_timeout_intervals = 1}, .fence_broadcast_delay = milliseconds(10)});
  get_node("c").set_max_disk_delay(milliseconds(800));
  for (const ReadKind kind : {ReadKind::kLinearizable, ReadKind::kScan}) {
    const LogPosition position = get_image("a").get_last_position() + 1;
    get_node("a").submit_write(fmt::format("write {}", position), [](bool) {});
    wait_until([&] { return get_node("b").get_replica()->get_status().indexed_position == position; });
    get_node("c").pause_process();
    if (kind == ReadKind::kScan) {
      wait_until([&] { return get_node("b").get_replica()->get_status().visible_position == position; });
    }
    ASSERT_TRUE(read_from("b", milliseconds(15), kind));
    ASSERT_LT(get_node("c").get_replica()->get_status().visible_position, position);
    get_node("c").resume_process();
    ASSERT_TRUE(read_from("c", seconds(1), ReadKind::kScan));
    EXPECT_EQ(get_node("c").get_replica()->get_status().visible_position, position);
  }
  EXPECT_EQ(cluster->get_statistics().repeated_scan_count, 2);
}

TEST_F(ScanFence, repeated_scan_waits_for_no_entry_after_the_one_that_a_read_has_revealed) {
  cluster->run_for(milliseconds(10));
  const LogPosition position = get_image("a").get_last_position() + 1;
  const auto get_status = [&](const std::string& node) { return get_node(node).get_replica()->get_status(); };
  get_node("c").set_min_apply_delay(milliseconds(900));
  start_write("a", "revealed");
  for (const auto& node : cluster->get_node_names()) {
    get_node(node).set_max_disk_delay(std::chrono::microseconds(100));
    get_node(node).set_min_apply_delay(milliseconds(900));
  }
  // The get writes its position back after a delay, in which the next entry is committed.
  get_node("a").submit_read([](bool is_success) { EXPECT_TRUE(is_success); });
  get_node("a").submit_write("unapplied", [](bool) {});
  wait_until([&] { return get_status("b").applying_position == position + 1; });
  ASSERT_LT(get_status("b").visible_position, position);
  get_node("b").pause_process();
  bool has_scanned = false;
  get_node("b").submit_read([&](bool is_success) { has_scanned = is_success; }, ReadKind::kScan);
  wait_until([&] { return cluster->get_checker().get_revealed_position() == position; });
  get_node("b").resume_process();
  wait_until([&] { return has_scanned; });
  EXPECT_EQ(cluster->get_statistics().repeated_scan_count, 1);
  EXPECT_EQ(get_status("b").indexed_position, position);
}

TEST_F(ScanFence, visibility_timeout_acknowledges_no_write_that_an_in_sync_member_has_not_indexed) {
  start_cluster({.replica = {.visibility_timeout_intervals = 1}, .fence_broadcast_delay = milliseconds(10)});
  get_node("c").set_max_disk_delay(milliseconds(800));
  const LogPosition position = get_image("a").get_last_position() + 1;
  const auto get_status = [&](const std::string& node) { return get_node(node).get_replica()->get_status(); };
  get_node("a").submit_write("x", [](bool) {});
  wait_until([&] { return get_status("a").visible_position == position; });
  ASSERT_LT(get_status("c").indexed_position, position);
  wait_until([&] { return cluster->get_checker().get_acknowledged_position() == position; });
  EXPECT_EQ(get_status("c").visible_position, position);
}

TEST_F(ScanFence, write_stays_invisible_until_every_member_has_indexed_it) {
  cluster->run_for(milliseconds(10));
  const LogPosition position = get_image("a").get_last_position() + 1;
  get_node("a").submit_write("x", [](bool) {});
  wait_until([&] { return get_image("c").get_last_position() == position; });
  cluster->get_network().cut_link("a", "c");
  cluster->get_network().cut_link("b", "c");
  wait_until([&] { return get_node("b").get_replica()->get_status().indexed_position == position; });
  ASSERT_TRUE(read_from("b", milliseconds(15), ReadKind::kScan));
  EXPECT_LT(cluster->get_checker().get_revealed_position(), position);

  ASSERT_TRUE(read_from("b", milliseconds(15), ReadKind::kLinearizable));
  ASSERT_EQ(cluster->get_checker().get_revealed_position(), position);
  EXPECT_TRUE(read_from("a", milliseconds(15), ReadKind::kScan));
  cluster->get_network().restore_links();
  EXPECT_TRUE(read_from("c", milliseconds(15), ReadKind::kScan));
}

}  // namespace
}  // namespace driftless::simulator
