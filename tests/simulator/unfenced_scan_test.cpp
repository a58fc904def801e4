// Scans without a fence: the counterexamples to simpler rules, and what keeps working after each failure.
#include <gtest/gtest-spi.h>

#include "controller/planning/cluster_model.h"
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

// The simulated store applies this request as a put. Others are deletes, whose loss may change no answer.
constexpr const char* kPut = "change";

class UnfencedScan : public Scenario {
 protected:
  void start_with_floors(size_t node_count = 3) {
    start_cluster({.node_count = node_count,
                   .has_coordinator = true,
                   .initial_node_count = 3,
                   .optional_faults = {.has_unfenced_scans = true}});
    wait_for_unfenced_search("c");
  }

  // Searches for the passage that the request changes.
  std::optional<SearchOutcome> search_on(const std::string& node, const std::string& request_id = kPut) {
    const auto outcome = std::make_shared<std::optional<SearchOutcome>>();
    cluster->get_search_gateway(source).submit_search(node, compute_passage_key(request_id),
                                                      [outcome](SearchOutcome result) { *outcome = result; });
    cluster->run_until([&] { return outcome->has_value(); }, seconds(1));
    return *outcome;
  }

  // The gateway needs several searches to learn of new floors.
  bool can_search_unfenced(const std::string& node, const std::string& request_id = kPut) {
    for (int attempt = 0; attempt < 20; ++attempt) {
      if (search_on(node, request_id) == SearchOutcome::kUnfenced) {
        return true;
      }
      cluster->run_for(milliseconds(110));
    }
    return false;
  }

  void wait_for_unfenced_search(const std::string& node) { ASSERT_TRUE(can_search_unfenced(node)) << node; }

  void cut_floor_shard_from_controller() { cut_links_between(kFloorShardName, {"controller-0"}); }

  // Only c learns of the activation that admits it, and is then cut off. Returns a function that restores
  // etcd to before that activation, after which the next epoch seems to evict nobody.
  std::function<void()> admit_isolated_replica() {
    start_with_floors();
    get_node("c").kill_process();
    evict_all_but({"a", "b"});
    wait_for_unfenced_search("a");
    get_node("c").start_process();
    wait_until([&] { return find_member(get_configuration().members(), "c")->is_in_sync(); });
    auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
    wait_until([&] { return is_activated(get_configuration()); });
    cluster->get_network().cut_link("controller-0", "a");
    cluster->get_network().cut_link("controller-0", "b");
    cut_links_between("c", {"a", "b"});
    wait_until([&] { return is_serving("c"); });
    cluster->get_network().restore_links();
    cluster->isolate_nodes({"c"});
    return restore_etcd;
  }

  // The next process finds this state of its predecessor. With STATE_UNKNOWN, it stands for a clone.
  void stop_process(const std::string& node, proto::Predecessor::State state) {
    cluster->replace_disk(node, get_image(node).create_copy(/*is_file_copy=*/false, state));
  }

  // c keeps running, and misses kPut.
  void evict_without_floor(size_t node_count = 3) {
    start_with_floors(node_count);
    cluster->get_floor_shard().set_down(true);
    cluster->isolate_nodes({"c"});
    cluster->run_for(seconds(2));
    cluster->declare_lost("c");
    ASSERT_TRUE(write_to("a", kPut, seconds(10)));
  }

  // Returns a request that changes another passage than kPut does.
  static std::string find_other_request() {
    std::string request_id = "y";
    while (compute_passage_key(request_id) == compute_passage_key(kPut)) {
      request_id += "y";
    }
    return request_id;
  }

  FloorSource source = FloorSource::kFloorShard;
};

TEST_F(UnfencedScan, needs_no_message_between_replicas) {
  start_with_floors();
  cluster->run_for(seconds(1));
  const uint64_t message_count = cluster->get_statistics().message_count;
  for (const char* node : {"a", "b", "c"}) {
    EXPECT_EQ(search_on(node), SearchOutcome::kUnfenced);
  }
  EXPECT_EQ(cluster->get_statistics().message_count, message_count);
}

TEST_F(UnfencedScan, evicted_replica_that_is_cut_off_does_not_answer) {
  start_with_floors();
  cluster->isolate_nodes({"c"});
  cluster->run_for(seconds(2));
  EXPECT_EQ(search_on("c"), SearchOutcome::kUnfenced) << "a pending eviction raises no floor";
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to_primary(kPut));
  EXPECT_EQ(search_on("c"), SearchOutcome::kDiscarded);
  EXPECT_EQ(search_on("c"), SearchOutcome::kFencedByReplica);
  EXPECT_EQ(search_on("b"), SearchOutcome::kUnfenced);
}

TEST_F(UnfencedScan, evicted_replica_of_the_floor_shard_does_not_confirm_itself) {
  source = FloorSource::kSimulatedShard;
  start_with_floors();
  cluster->isolate_nodes({"c"});
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to_primary(kPut));
  cut_links_between(kSearchGatewayName, {"a", "b"});
  EXPECT_FALSE(can_search_unfenced("c"));
  cluster->get_network().restore_links();
  cluster->isolate_nodes({"c"});
  cut_links_between(kSearchGatewayName, {"a"});
  EXPECT_FALSE(can_search_unfenced("c")) << "b and c answer in different epochs";
  cluster->get_network().restore_links();
  cluster->isolate_nodes({"c"});
  EXPECT_FALSE(can_search_unfenced("c"));
  EXPECT_TRUE(can_search_unfenced("b"));
}

TEST_F(UnfencedScan, voter_that_has_not_heard_of_its_removal_does_not_answer) {
  start_with_floors(4);
  cluster->set_desired_nodes({"a", "b", "d"});
  wait_for_serving_nodes({"a", "b", "c", "d"});
  cluster->isolate_nodes({"c"});
  wait_for_serving_nodes({"a", "b", "d"});
  ASSERT_TRUE(write_to_primary(kPut));
  EXPECT_FALSE(can_search_unfenced("c"));
}

TEST_F(UnfencedScan, replica_that_a_recovery_has_left_out_does_not_answer) {
  start_with_floors();
  cluster->isolate_nodes({"c"});
  restart_node("a");
  restart_node("b");
  wait_for_serving_nodes({"a", "b"});
  ASSERT_TRUE(write_to_primary(kPut));
  EXPECT_FALSE(can_search_unfenced("c"));
}

TEST_F(UnfencedScan, delayed_request_does_not_lower_a_floor) {
  start_with_floors();
  FloorShard& floor_shard = cluster->get_floor_shard();
  proto::EpochFloors delayed_request =
      select_known_floors(floor_shard.get_table(), floor_shard.get_history());
  delayed_request.add_epochs(1);  // Of another shard, so that the primary logs the request.
  cluster->isolate_nodes({"c"});
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to_primary(kPut));
  floor_shard.store_floors(delayed_request);
  EXPECT_FALSE(can_search_unfenced("c"));
}

TEST_F(UnfencedScan, floors_are_unknown_after_a_recovery_of_the_floor_shard) {
  start_with_floors();
  proto::EpochFloors delayed_request;
  delayed_request.set_history(to_underlying(cluster->get_floor_shard().get_history()));
  delayed_request.add_epochs(get_configuration().epoch());
  cluster->isolate_nodes({"c"});
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to_primary(kPut));
  cut_floor_shard_from_controller();
  cluster->get_floor_shard().recover(1);
  EXPECT_FALSE(can_search_unfenced("c"));
  cluster->get_floor_shard().store_floors(delayed_request);
  EXPECT_FALSE(can_search_unfenced("c"));
  EXPECT_FALSE(can_search_unfenced("a"));
  cluster->get_network().restore_links();
  cluster->isolate_nodes({"c"});
  wait_for_unfenced_search("a");
  EXPECT_FALSE(can_search_unfenced("c"));
}

TEST_F(UnfencedScan, restored_etcd_does_not_supply_an_unknown_floor) {
  start_with_floors();
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  cluster->isolate_nodes({"c"});
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to_primary(kPut));
  cluster->get_network().restore_links();
  cluster->isolate_nodes({"a", "b"});
  cluster->get_floor_shard().recover(1);
  restore_etcd();
  cluster->run_for(seconds(5));
  EXPECT_FALSE(can_search_unfenced("c"));
  cluster->get_network().restore_links();
  wait_until([&] { return get_image("c").applied.requests.contains(kPut); });
  expect_recovery_with({kPut});
  wait_for_unfenced_search("c");
}

TEST_F(UnfencedScan, replica_whose_admission_a_restore_has_lost_does_not_answer) {
  for (const bool is_floor_shard_cut_off : {false, true}) {
    const auto restore_etcd = admit_isolated_replica();
    if (is_floor_shard_cut_off) {
      cut_floor_shard_from_controller();
    }
    restore_etcd();
    cluster->run_for(seconds(12));
    const bool is_written = write_to_primary(kPut);
    EXPECT_NE(is_written, is_floor_shard_cut_off);
    // Without a write, c is current, and may answer if its log has none pending.
    EXPECT_FALSE(can_search_unfenced("c") && is_written);
  }
}

// The replacement stands for a process on another machine, so the admitted incarnation may still answer.
TEST_F(UnfencedScan, empty_replacement_does_not_stop_a_replica_whose_admission_a_restore_has_lost) {
  const auto restore_etcd = admit_isolated_replica();
  cluster->replace_disk("c", {});
  cluster->get_network().restore_links();
  cut_floor_shard_from_controller();
  restore_etcd();
  get_node("c").start_process();
  cluster->run_for(seconds(12));
  EXPECT_FALSE(write_to_primary(kPut));
  expect_recovery_with({"initial"});
}

// Without a serving majority, no wait for a clone can hide that the replica still counts as running.
TEST_F(UnfencedScan, empty_replacement_beside_a_restart_does_not_stop_a_replica_whose_admission_is_lost) {
  const auto restore_etcd = admit_isolated_replica();
  cluster->replace_disk("c", {});
  stop_process("b", proto::Predecessor::STATE_EXITED);
  cluster->get_network().restore_links();
  cut_floor_shard_from_controller();
  restore_etcd();
  get_node("b").start_process();
  get_node("c").start_process();
  cluster->run_for(seconds(12));
  EXPECT_FALSE(write_to_primary(kPut));
  expect_recovery_with({"initial"});
}

// An expected failure: see bug 1191 in docs/known-issues.md.
TEST_F(UnfencedScan, restart_of_a_clone_does_not_stop_a_replica_whose_admission_a_restore_has_lost) {
  const auto restore_etcd = admit_isolated_replica();
  stop_process("c", proto::Predecessor::STATE_UNKNOWN);
  cluster->get_network().restore_links();
  cut_floor_shard_from_controller();
  restore_etcd();
  get_node("c").start_process();
  cluster->run_for(seconds(12));
  ASSERT_FALSE(write_to_primary(kPut));
  stop_process("c", proto::Predecessor::STATE_EXITED);
  get_node("c").start_process();
  cluster->run_for(seconds(12));
  const bool is_acknowledged = write_to_primary(find_other_request());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_acknowledged), "is_acknowledged");
}

TEST_F(UnfencedScan, restart_stops_a_replica_whose_admission_a_restore_has_lost) {
  const auto restore_etcd = admit_isolated_replica();
  stop_process("c", proto::Predecessor::STATE_EXITED);
  cluster->get_network().restore_links();
  cut_floor_shard_from_controller();
  restore_etcd();
  get_node("c").start_process();
  cluster->run_for(seconds(12));
  EXPECT_TRUE(write_to_primary(kPut));
}

// Only the logs show that etcd has lost an epoch, and they do not name its members.
TEST_F(UnfencedScan, replica_of_an_epoch_that_no_view_has_stored_does_not_answer) {
  start_with_floors(4);
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  cluster->set_desired_nodes({"a", "b", "d"});
  wait_for_serving_nodes({"a", "b", "c", "d"});
  // Until d knows that the epoch's no-op is stable, it answers without a fence only from a snapshot that
  // expires.
  cut_links_between("controller-0", {"a", "b", "c", "d"});
  cluster->run_for(seconds(3));
  wait_for_unfenced_search("d");
  cluster->get_network().restore_links();
  cluster->isolate_nodes({"d"});
  cut_floor_shard_from_controller();
  for (const char* node : {"a", "b", "c"}) {
    get_node(node).cut_power();
    cluster->get_control_plane().erase_stored_view(node);
  }
  restore_etcd();
  for (const char* node : {"a", "b", "c"}) {
    get_node(node).start_process();
  }
  cluster->run_for(seconds(15));
  const bool is_written = write_to_primary(kPut);
  EXPECT_FALSE(can_search_unfenced("d") && is_written);

  cluster->get_network().restore_links();
  cluster->isolate_nodes({"d"});
  wait_for_serving_nodes({"a", "b", "c"});
  ASSERT_TRUE(write_to_primary(kPut));
  EXPECT_FALSE(can_search_unfenced("d"));
}

TEST_F(UnfencedScan, write_that_is_not_stable_makes_only_its_passage_fence) {
  start_with_floors();
  get_node("b").set_min_apply_delay(milliseconds(900));
  start_write("a", kPut);
  EXPECT_EQ(search_on("c"), SearchOutcome::kFencedByReplica);
  EXPECT_EQ(search_on("c", find_other_request()), SearchOutcome::kUnfenced);
  cluster->run_for(seconds(1));
  EXPECT_EQ(search_on("c"), SearchOutcome::kUnfenced);
}

TEST_F(UnfencedScan, write_that_a_read_has_revealed_is_not_missed) {
  start_with_floors();
  get_node("c").set_min_apply_delay(seconds(1));
  start_write("a", kPut);
  ASSERT_TRUE(read_from("a"));
  EXPECT_EQ(search_on("c"), SearchOutcome::kFencedByReplica);
}

TEST_F(UnfencedScan, write_that_the_visibility_timeout_has_shown_is_not_revealed) {
  start_with_floors();
  get_node("c").set_min_apply_delay(seconds(4));
  start_write("a", kPut);
  wait_until([&] {
    const ReplicaStatus status = get_node("a").get_replica()->get_status();
    return status.retained_position == status.last_position;
  });
  EXPECT_EQ(search_on("a"), SearchOutcome::kFencedByReplica);
  EXPECT_TRUE(read_from("c", seconds(1), ReadKind::kScan));
}

TEST_F(UnfencedScan, searches_stay_unfenced_without_controller_and_primary) {
  start_with_floors();
  cut_links_between("controller-0", {"a", "b", "c", kEtcdName, kFloorShardName});
  start_write("a", find_other_request());
  get_node("a").kill_process();
  cluster->run_for(seconds(10));
  EXPECT_EQ(search_on("b"), SearchOutcome::kUnfenced);
  EXPECT_EQ(search_on("c"), SearchOutcome::kUnfenced);
}

TEST_F(UnfencedScan, shard_restarts_while_the_floor_shard_is_down) {
  start_with_floors();
  cluster->get_floor_shard().set_down(true);
  for (const char* node : {"a", "b", "c"}) {
    restart_node(node);
  }
  expect_recovery_with({"initial"});
  EXPECT_FALSE(can_search_unfenced("a"));
  cluster->get_floor_shard().set_down(false);
  wait_for_unfenced_search("a");
  EXPECT_EQ(cluster->get_floor_shard().get_max_stored_floor(), Epoch{get_configuration().epoch()});
}

TEST_F(UnfencedScan, replica_that_reports_its_removal_needs_no_floor) {
  start_with_floors(4);
  const Epoch floor = cluster->get_floor_shard().get_max_stored_floor();
  cut_floor_shard_from_controller();
  cluster->set_desired_nodes({"a", "b", "d"});
  wait_until([&] { return find_member(get_configuration().members(), "c") == nullptr; });
  wait_until(
      [&] { return get_node("c").get_replica()->get_report().epoch() == get_configuration().epoch(); });
  cluster->run_for(std::chrono::microseconds(1));
  cluster->get_network().cut_link("controller-0", "c");
  cut_links_between("c", {"a", "b", "d"});
  wait_for_serving_nodes({"a", "b", "d"});
  ASSERT_TRUE(write_to_primary(kPut));
  ASSERT_TRUE(is_serving("c"));
  EXPECT_EQ(search_on("c"), SearchOutcome::kFencedByReplica);
  EXPECT_EQ(cluster->get_floor_shard().get_max_stored_floor(), floor);
}

TEST_F(UnfencedScan, writes_wait_for_a_silent_replica_while_the_floor_shard_is_down) {
  start_with_floors();
  cluster->get_floor_shard().set_down(true);
  get_node("c").kill_process();
  cluster->run_for(seconds(2));
  EXPECT_FALSE(write_to("a", kPut, seconds(10)));
  EXPECT_TRUE(read_from("b", seconds(1), ReadKind::kScan));
  const ShardState& shard = cluster->get_control_plane().find_active_model()->get_shard(ShardId{0});
  EXPECT_NE(shard.blocked_reason.find("earlier processes of [c]"), std::string::npos) << shard.blocked_reason;
  EXPECT_EQ(shard.awaited_nodes, NodeList{"c"});
  cluster->declare_lost("c");
  wait_for_serving_nodes({"a", "b"});
  EXPECT_TRUE(write_to_primary("y"));
}

TEST_F(UnfencedScan, recovery_waits_for_a_silent_replica_while_the_floor_shard_is_down) {
  start_with_floors();
  cluster->get_floor_shard().set_down(true);
  cluster->isolate_nodes({"c"});
  restart_node("a");
  restart_node("b");
  cluster->run_for(seconds(15));
  EXPECT_FALSE(is_serving("a") || is_serving("b"));
  cluster->get_floor_shard().set_down(false);
  wait_for_serving_nodes({"a", "b"});
}

TEST_F(UnfencedScan, empty_replacement_does_not_show_that_a_replica_has_stopped) {
  start_with_floors();
  cluster->get_floor_shard().set_down(true);
  cluster->replace_disk("c", {});
  get_node("c").start_process();
  cluster->run_for(seconds(2));
  EXPECT_FALSE(write_to("a", kPut, seconds(10)));
  cluster->get_floor_shard().set_down(false);
  expect_recovery_with({kPut});
}

TEST_F(UnfencedScan, next_controller_stores_an_owed_floor_without_reports_of_the_shard) {
  evict_without_floor();
  get_node("a").kill_process();
  get_node("b").kill_process();
  cluster->get_control_plane().restart_controller(0);
  cluster->get_floor_shard().set_down(false);
  cluster->run_for(seconds(8));
  EXPECT_FALSE(can_search_unfenced("c"));
}

TEST_F(UnfencedScan, owed_floor_outlasts_later_activations_and_a_restore_of_etcd) {
  evict_without_floor(4);
  cluster->set_desired_nodes({"a", "b", "d"});
  wait_for_serving_nodes({"a", "b", "d"});
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  cluster->run_for(seconds(2));
  restore_etcd();
  cluster->get_floor_shard().set_down(false);
  cluster->run_for(seconds(8));
  EXPECT_FALSE(can_search_unfenced("c"));
  wait_for_unfenced_search("d");
}

TEST_F(UnfencedScan, change_of_the_controller_raises_no_floor_that_is_not_owed) {
  evict_without_floor();
  cluster->get_floor_shard().set_down(false);
  expect_recovery_with({kPut});
  const Epoch floor = cluster->get_floor_shard().get_max_stored_floor();
  ASSERT_LT(floor, Epoch{get_configuration().epoch()});
  EXPECT_TRUE(get_configuration().readers().empty());
  cluster->get_control_plane().restart_controller(0);
  cluster->run_for(seconds(8));
  EXPECT_EQ(cluster->get_floor_shard().get_max_stored_floor(), floor);
}

TEST_F(UnfencedScan, clone_does_not_show_that_a_replica_has_stopped) {
  for (const bool is_declared_lost : {false, true}) {
    start_with_floors();
    cluster->get_floor_shard().set_down(true);
    stop_process("c", proto::Predecessor::STATE_UNKNOWN);
    get_node("c").start_process();
    cluster->run_for(seconds(2));
    EXPECT_FALSE(write_to("a", kPut, seconds(10)));
    EXPECT_TRUE(read_from("b", seconds(1), ReadKind::kScan));
    EXPECT_EQ(cluster->get_control_plane().find_active_model()->get_shard(ShardId{0}).awaited_nodes,
              NodeList{"c"});
    if (is_declared_lost) {
      cluster->declare_lost("c");
    } else {
      cluster->get_floor_shard().set_down(false);
    }
    expect_recovery_with({kPut});
  }
}

TEST_F(UnfencedScan, crash_of_a_clone_does_not_show_that_the_original_has_stopped) {
  start_with_floors();
  cluster->get_floor_shard().set_down(true);
  for (const auto state : {proto::Predecessor::STATE_UNKNOWN, proto::Predecessor::STATE_EXITED}) {
    stop_process("c", state);
    get_node("c").start_process();
    cluster->run_for(seconds(2));
    EXPECT_FALSE(write_to("a", kPut, seconds(10)));
  }
}

TEST_F(UnfencedScan, clone_does_not_stop_a_replica_whose_admission_a_restore_has_lost) {
  const auto restore_etcd = admit_isolated_replica();
  stop_process("c", proto::Predecessor::STATE_UNKNOWN);
  cluster->get_network().restore_links();
  cut_floor_shard_from_controller();
  restore_etcd();
  get_node("c").start_process();
  cluster->run_for(seconds(12));
  EXPECT_FALSE(write_to_primary(kPut));
  expect_recovery_with({"initial"});
}

TEST_F(UnfencedScan, process_that_is_known_to_have_ended_needs_no_floor) {
  for (const auto state : {proto::Predecessor::STATE_EXITED, proto::Predecessor::STATE_SHUT_DOWN}) {
    start_with_floors();
    cluster->get_floor_shard().set_down(true);
    stop_process("c", state);
    get_node("c").start_process();
    expect_recovery_with({"initial"});
  }
}

TEST_F(UnfencedScan, reboot_that_stops_the_reads_ends_the_wait_for_a_clone) {
  start_with_floors();
  cluster->get_floor_shard().set_down(true);
  restart_node("c");
  cluster->run_for(seconds(5));
  ASSERT_FALSE(is_serving("c"));
  restart_node("b");
  expect_recovery_with({"initial"});
}

TEST_F(UnfencedScan, paused_replica_fences_until_its_pause_is_confirmed) {
  start_with_floors();
  cluster->isolate_nodes({"c"});
  get_node("c").pause_process();
  cluster->run_for(seconds(2));
  get_node("c").resume_process();
  EXPECT_EQ(search_on("c"), SearchOutcome::kFencedByReplica);
}

}  // namespace
}  // namespace driftless::simulator
