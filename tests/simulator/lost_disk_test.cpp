// Lost and old disks, up to a majority of them, and the operator's part in the recovery.
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class LostDisk : public Scenario {
 protected:
  void SetUp() override { start_cluster({.has_coordinator = true, .replica = {.min_retained_bytes = 0}}); }

  void expect_no_service() {
    cluster->run_for(seconds(8));
    for (const auto& node : {"a", "b", "c"}) {
      EXPECT_FALSE(read_from(node)) << node;
      EXPECT_FALSE(write_to(node, "refused")) << node;
    }
  }

  // Writes "x", stops all nodes after report_delay, and starts "a" and "b" on disks from before the write.
  void roll_back_majority(SimulatedTime report_delay) {
    cluster->run_for(seconds(1));
    std::map<std::string, DiskImage> old_images;
    for (const auto& node : {"a", "b"}) {
      old_images[node] = get_image(node).create_copy(are_files_copied, owner_state);
    }
    for (const auto& node : report_delay == SimulatedTime{} ? cluster->get_node_names() : NodeList{}) {
      cluster->cut_controller_links(node);
    }
    for (size_t count = 1; count <= unrecorded_write_count; ++count) {
      ASSERT_TRUE(write_to("a", std::string(count, 'x')));
    }
    cluster->run_for(report_delay + milliseconds(50));
    get_node("c").cut_power();
    cluster->get_control_plane().restart_controller(0);
    for (const auto& [node, old_image] : old_images) {
      cluster->replace_disk(node, old_image);
      get_node(node).start_process();
    }
    cluster->get_network().restore_links();
  }

  // "a" and "b" recover without "x", of which no controller has heard, and take "y". Then "c" returns.
  void fork_history() {
    const Checker common_history = cluster->get_checker();
    roll_back_majority({});
    history_of_c = std::exchange(cluster->get_checker(), common_history);
    wait_for_serving_nodes({"a", "b"});
    for (const auto& request_id : {"y", "y2", "y3"}) {
      ASSERT_TRUE(write_to_primary(request_id));
    }
    get_node("c").start_process();
    expect_no_service();
    ASSERT_EQ(get_configuration().forked_node(), "c");
  }

  // "b" and "c" acknowledge "x" alone, and lose power before they report it. Returns their earlier disks.
  std::map<std::string, DiskImage> write_without_controller() {
    get_node("a").cut_power();
    evict_all_but({"b", "c"});
    cluster->run_for(seconds(1));
    std::map<std::string, DiskImage> old_images;
    for (const auto& node : {"b", "c"}) {
      old_images[node] = get_image(node);
      cluster->cut_controller_links(node);
    }
    EXPECT_TRUE(write_to_primary("x"));
    get_node("b").cut_power();
    get_node("c").cut_power();
    cluster->get_network().restore_links();
    return old_images;
  }

  void expect_no_service_with_damaged_store(const std::string& damaged_node) {
    get_node(damaged_node).damage_store();
    for (const auto& node : cluster->get_node_names()) {
      get_node(node).start_process();
    }
    expect_no_service();
  }

  void lose_for_good(const std::string& node) {
    cluster->replace_disk(node, {});
    cluster->declare_lost(node);
  }

  void start_on_file_copy(const std::string& node, proto::Predecessor::State state) {
    cluster->replace_disk(node, get_image(node).create_copy(true, state));
    get_node(node).start_process();
  }

  // Starts "a" and "b" on copies after a shutdown. Once both have logged a new epoch, which is not activated,
  // starts them on copies with second_state. "c" stays down.
  void move_during_activation(proto::Predecessor::State second_state) {
    get_node("c").cut_power();
    const Epoch epoch{get_configuration().activated().epoch()};
    start_on_file_copy("a", proto::Predecessor::STATE_SHUT_DOWN);
    start_on_file_copy("b", proto::Predecessor::STATE_SHUT_DOWN);
    const auto has_new_owner = [&](const std::string& node) { return !get_image(node).owner.is_copy(); };
    ASSERT_TRUE(cluster->run_until([&] { return has_new_owner("a") && has_new_owner("b"); }, seconds(30)));
    ASSERT_EQ(Epoch{get_configuration().activated().epoch()}, epoch);
    start_on_file_copy("a", second_state);
    start_on_file_copy("b", second_state);
  }

  size_t unrecorded_write_count = 1;
  // Of the disks in roll_back_majority.
  bool are_files_copied = false;
  proto::Predecessor::State owner_state = proto::Predecessor::STATE_EXITED;
  Checker history_of_c;
};

TEST_F(LostDisk, two_old_disks_wait_for_the_intact_third) {
  roll_back_majority(seconds(1));
  expect_no_service();
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, outdated_clones_of_a_majority_wait_until_a_predecessor_is_declared_lost) {
  owner_state = proto::Predecessor::STATE_UNKNOWN;
  roll_back_majority(seconds(1));
  get_node("c").start_process();
  expect_no_service();
  cluster->declare_lost("a");
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, file_copies_of_a_majority_wait_for_the_replica_with_unrecorded_writes) {
  are_files_copied = true;
  roll_back_majority({});
  expect_no_service();
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, current_file_copy_completes_no_majority_even_after_its_own_restart) {
  get_node("c").pause_process();
  start_on_file_copy("b", proto::Predecessor::STATE_UNKNOWN);
  cluster->run_for(seconds(2));
  restart_node("b");
  cluster->run_for(seconds(3));
  EXPECT_FALSE(write_to("a", "refused"));
  cluster->declare_lost("b");
  wait_for_serving_nodes({"a", "b"});
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, copies_of_a_majority_that_has_shut_down_need_no_operator) {
  get_node("c").cut_power();
  start_on_file_copy("a", proto::Predecessor::STATE_SHUT_DOWN);
  start_on_file_copy("b", proto::Predecessor::STATE_SHUT_DOWN);
  wait_for_serving_nodes({"a", "b"});
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, shutdown_during_an_activation_needs_no_operator) {
  move_during_activation(proto::Predecessor::STATE_SHUT_DOWN);
  wait_for_serving_nodes({"a", "b"});
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, crash_and_then_shutdown_during_activations_need_no_operator) {
  get_node("c").cut_power();
  const Epoch epoch{get_configuration().activated().epoch()};
  // The first owners must survive a power loss. The second ones stop before they can report an activation.
  for (const bool needs_sync : {true, false}) {
    const std::set<uint64_t> earlier_owners{get_image("a").owner.incarnation(),
                                            get_image("b").owner.incarnation()};
    restart_node("a");
    restart_node("b");
    const auto has_new_owner = [&](const std::string& node) {
      const DiskImage& image = needs_sync ? get_node(node).get_disk().get_durable_image() : get_image(node);
      return !earlier_owners.contains(image.owner.incarnation());
    };
    ASSERT_TRUE(cluster->run_until([&] { return has_new_owner("a") && has_new_owner("b"); }, seconds(30)));
    ASSERT_EQ(Epoch{get_configuration().activated().epoch()}, epoch);
  }
  start_on_file_copy("a", proto::Predecessor::STATE_SHUT_DOWN);
  start_on_file_copy("b", proto::Predecessor::STATE_SHUT_DOWN);
  wait_for_serving_nodes({"a", "b"});
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, owner_without_a_shutdown_passes_on_no_observation) {
  move_during_activation(proto::Predecessor::STATE_UNKNOWN);
  expect_no_service();
}

TEST_F(LostDisk, declaration_does_not_restart_a_log_that_lacks_recorded_commits) {
  roll_back_majority(seconds(1));
  cluster->declare_lost("c");
  expect_no_service();
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, forked_log_is_kept_and_halts_the_shard_until_it_is_declared_lost) {
  fork_history();
  get_node("c").kill_process();
  expect_no_service();
  get_node("c").start_process();
  cluster->declare_lost("c");
  wait_for_serving_nodes({"a", "b"});
  EXPECT_TRUE(write_to_primary("z"));
  cluster->run_for(seconds(5));
  EXPECT_TRUE(get_image("c").applied.requests.contains("x"));
  cluster->replace_disk("c", {});
  expect_recovery_with({"y", "z"});
}

bool is_recorded_as_absent(const proto::ShardConfiguration& configuration, std::string_view node) {
  return std::ranges::any_of(configuration.recoveries(), [&](const proto::EpochStart& recovery) {
    return std::ranges::count(recovery.absent_nodes(), node) != 0;
  });
}

TEST_F(LostDisk, node_is_recorded_as_absent_from_its_declaration_until_it_is_in_sync) {
  fork_history();
  cluster->declare_lost("c");
  wait_for_serving_nodes({"a", "b"});
  ASSERT_TRUE(write_to_primary("z"));
  EXPECT_TRUE(is_recorded_as_absent(get_configuration(), "c"));
  EXPECT_FALSE(is_recorded_as_absent(get_configuration(), "b"));
  cluster->replace_disk("c", {});
  expect_recovery_with({"y", "z"});
  EXPECT_FALSE(is_recorded_as_absent(get_configuration(), "c"));
}

TEST_F(LostDisk, published_point_shows_a_fork_that_no_controller_knows) {
  const Checker common_history = cluster->get_checker();
  roll_back_majority({});
  cluster->get_checker() = common_history;
  wait_for_serving_nodes({"a", "b"});
  EXPECT_TRUE(is_forked(get_configuration(), get_image("c").published));
  EXPECT_TRUE(is_recorded_as_absent(get_configuration(), "c"));
}

TEST_F(LostDisk, forked_log_becomes_the_history_when_the_others_are_declared_lost) {
  fork_history();
  lose_for_good("a");
  lose_for_good("b");
  cluster->get_checker() = history_of_c;
  wait_for_serving_nodes({"c"});
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, recovery_waits_for_a_late_replica_with_unrecorded_writes) {
  roll_back_majority({});
  cluster->run_for(seconds(4));
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, recovery_waits_for_a_late_replica_whose_declaration_a_restore_has_revived) {
  lose_for_good("c");
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  expect_recovery_with({"initial"});
  roll_back_majority({});
  restore_etcd();
  cluster->run_for(seconds(4));
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, restarts_do_not_extend_the_wait_for_a_missing_replica) {
  get_node("c").kill_process();
  for (int index = 0; index < 3; ++index) {
    get_node("a").kill_process();
    get_node("b").kill_process();
    cluster->run_for(seconds(2));
    get_node("a").start_process();
    get_node("b").start_process();
    cluster->run_for(seconds(1));
  }
  EXPECT_TRUE(read_from("a"));
}

TEST_F(LostDisk, forked_log_is_kept_after_any_number_of_recoveries) {
  const Checker common_history = cluster->get_checker();
  roll_back_majority({});
  cluster->get_checker() = common_history;
  for (int index = 0; index < 50; ++index) {
    restart_node("a");
    restart_node("b");
    wait_for_serving_nodes({"a", "b"});
    ASSERT_TRUE(write_to_primary(std::to_string(index)));
  }
  EXPECT_LT(get_configuration().recoveries_size(), 40);
  get_node("c").start_process();
  expect_no_service();
  EXPECT_TRUE(get_image("c").applied.requests.contains("x"));
}

TEST_F(LostDisk, acknowledged_entry_counts_as_applied_after_a_power_loss) {
  ASSERT_TRUE(write_to("a", "x"));
  for (const auto& node : cluster->get_node_names()) {
    Disk& disk = get_node(node).get_disk();
    disk.replace_image(DiskImage(disk.get_durable_image()));
    restart_node(node);
    EXPECT_EQ(decode_log_point(get_node(node).get_replica()->get_report().applied()),
              cluster->get_checker().get_applied_point());
  }
}

TEST_F(LostDisk, resumed_majority_that_was_declared_lost_serves_nothing) {
  for (const auto& node : {"b", "c"}) {
    get_node(node).pause_process();
    cluster->declare_lost(node);
  }
  cluster->isolate_nodes({"b", "c"});
  wait_for_serving_nodes({"a"});
  ASSERT_TRUE(commit_cluster_entry("a", "x"));
  cluster->run_for(seconds(1));
  get_node("b").resume_process();
  get_node("c").resume_process();
  EXPECT_FALSE(read_from("b"));
  EXPECT_FALSE(read_from("c", seconds(2), ReadKind::kScan));
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, resumed_nodes_need_no_controller_if_one_was_not_paused_or_all_answer) {
  for (const auto& node : cluster->get_node_names()) {
    cluster->cut_controller_links(node);
  }
  const auto expect_read_after_pause = [&](const NodeList& nodes) {
    for (const auto& node : nodes) {
      get_node(node).pause_process();
    }
    cluster->run_for(seconds(3));
    for (const auto& node : nodes) {
      get_node(node).resume_process();
    }
    for (const auto& node : nodes) {
      EXPECT_TRUE(read_from(node, milliseconds(30), ReadKind::kScan)) << node;
    }
  };
  expect_read_after_pause({"a", "b", "c"});
  get_node("a").kill_process();
  expect_read_after_pause({"b"});
}

TEST_F(LostDisk, shorter_branch_is_kept_after_it_is_declared_lost) {
  unrecorded_write_count = 10;
  fork_history();
  for (const auto& node : {"a", "b"}) {
    get_node(node).kill_process();
    cluster->declare_lost(node);
  }
  cluster->get_checker() = history_of_c;
  wait_for_serving_nodes({"c"});
  ASSERT_TRUE(commit_cluster_entry("c", "z"));
  get_node("a").start_process();
  cluster->run_for(seconds(8));
  EXPECT_FALSE(is_serving("a"));
  EXPECT_TRUE(get_image("a").applied.requests.contains("y"));
}

TEST_F(LostDisk, empty_replacement_completes_no_majority_until_its_predecessor_is_declared_lost) {
  get_node("c").pause_process();
  cluster->replace_disk("b", {});
  get_node("b").start_process();
  cluster->run_for(seconds(5));
  EXPECT_FALSE(write_to("a", "refused"));
  cluster->declare_lost("b");
  wait_for_serving_nodes({"a", "b"});
  EXPECT_TRUE(write_to_primary("x"));
  expect_recovery_with({"initial", "x"});
}

TEST_F(LostDisk, outdated_replacement_completes_no_majority_until_its_predecessor_is_declared_lost) {
  cluster->run_for(seconds(1));
  const DiskImage old_image = get_image("b");
  ASSERT_TRUE(write_to("a", "x"));
  cluster->run_for(seconds(1));
  get_node("c").pause_process();
  cluster->replace_disk("b", old_image);
  get_node("b").start_process();
  cluster->run_for(seconds(5));
  EXPECT_FALSE(write_to("a", "refused"));
  cluster->declare_lost("b");
  wait_for_serving_nodes({"a", "b"});
  EXPECT_TRUE(write_to_primary("y"));
  expect_recovery_with({"initial", "x", "y"});
}

TEST_F(LostDisk, replacement_from_an_earlier_epoch_completes_no_majority_by_catching_up) {
  const DiskImage old_image = get_image("b");
  restart_node("c");
  wait_until_settled();
  cluster->run_for(seconds(1));
  get_node("c").pause_process();
  cluster->replace_disk("b", old_image);
  // The reply to the first heartbeat is lost, so only the primary can tell "b" of the current epoch.
  cluster->get_network().cut_link(cluster->get_controller_names().front(), "b");
  get_node("b").start_process();
  cluster->run_for(milliseconds(500));
  cluster->get_network().restore_links();
  cluster->run_for(seconds(5));
  EXPECT_FALSE(write_to("a", "refused"));
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, report_of_a_replaced_incarnation_does_not_clear_its_mark) {
  start_cluster();  // The planner alone accepts any report.
  cluster->run_for(seconds(1));
  const proto::ReplicaReport old_report = get_node("b").get_replica()->get_report();
  get_node("c").pause_process();
  cluster->replace_disk("b", {});
  get_node("b").start_process();
  cluster->run_for(seconds(3));
  ASSERT_GT(get_image("b").get_last_position(), LogPosition{old_report.last_position()});
  cluster->get_control_plane().send_heartbeat("b", old_report);
  wait_until([&] { return is_in_sync(get_configuration().members(), "b", old_report.incarnation()); });
  cluster->run_for(seconds(5));
  EXPECT_FALSE(write_to("a", "refused"));
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, separate_pauses_of_a_bare_majority_need_no_controller) {
  for (const auto& node : cluster->get_node_names()) {
    cluster->cut_controller_links(node);
  }
  get_node("a").kill_process();
  for (const auto& node : {"b", "c"}) {
    get_node(node).pause_process();
    cluster->run_for(seconds(2));
    get_node(node).resume_process();
    cluster->run_for(seconds(1));
  }
  EXPECT_TRUE(read_from("b"));
  EXPECT_TRUE(read_from("c"));
}

TEST_F(LostDisk, renamed_nodes_keep_the_only_copies) {
  for (const auto& node : cluster->get_node_names()) {
    get_node(node).run_under_other_name();
  }
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, idle_shard_keeps_an_absent_member_and_recovers_with_it) {
  get_node("a").cut_power();
  cluster->run_for(seconds(3));
  EXPECT_TRUE(read_from("b"));
  cluster->replace_disk("b", {});
  restart_node("c");
  get_node("a").start_process();
  wait_for_serving_nodes({"a", "c"});
  EXPECT_TRUE(write_to_primary("x"));
  expect_recovery_with({"initial", "x"});
}

TEST_F(LostDisk, first_write_evicts_a_dead_member_without_another_timeout) {
  get_node("a").cut_power();
  cluster->run_for(seconds(2));
  EXPECT_EQ(list_serving_nodes(get_configuration()), (NodeList{"a", "b", "c"}));
  EXPECT_TRUE(write_to(get_configuration().primary(), "x", milliseconds(30)));
  EXPECT_EQ(list_serving_nodes(get_configuration()), (NodeList{"b", "c"}));
}

TEST_F(LostDisk, last_in_sync_disk_is_trusted_once_the_other_is_declared_lost) {
  get_node("a").cut_power();
  evict_all_but({"b", "c"});
  ASSERT_TRUE(write_to_primary("x"));
  cluster->replace_disk("b", {});
  restart_node("c");
  get_node("a").start_process();
  expect_no_service();
  cluster->declare_lost("b");
  wait_for_serving_nodes({"a", "c"});
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, log_of_a_damaged_store_confirms_the_other_in_sync_disk) {
  get_node("a").cut_power();
  evict_all_but({"b", "c"});
  ASSERT_TRUE(write_to_primary("x"));
  get_node("b").damage_store();
  restart_node("c");
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, log_of_a_damaged_store_confirms_no_disk_that_lacks_its_unrecorded_writes) {
  cluster->replace_disk("c", write_without_controller().at("c"));
  expect_no_service_with_damaged_store("b");
}

TEST_F(LostDisk, log_of_a_damaged_store_confirms_a_disk_that_lacks_only_uncommitted_entries) {
  get_node("a").cut_power();
  evict_all_but({"b", "c"});
  ASSERT_TRUE(write_to("b", "x"));
  get_node("c").cut_power();
  start_write("b", "uncommitted");
  get_node("b").damage_store();
  ASSERT_GT(get_image("b").get_last_position(), get_image("c").get_last_position());
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, log_of_a_damaged_store_that_moved_after_its_shutdown_confirms_a_disk) {
  write_without_controller();
  get_node("b").get_disk().replace_image(
      get_image("b").create_copy(true, proto::Predecessor::STATE_SHUT_DOWN));
  get_node("b").damage_store();
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, copied_log_of_a_damaged_store_confirms_no_disk) {
  const auto old_images = write_without_controller();
  cluster->replace_disk("b", old_images.at("b").create_copy(true, proto::Predecessor::STATE_EXITED));
  cluster->replace_disk("c", old_images.at("c"));
  expect_no_service_with_damaged_store("b");
}

TEST_F(LostDisk, outdated_log_of_a_damaged_store_confirms_no_disk) {
  const DiskImage initial_image = get_image("b");
  const auto old_images = write_without_controller();
  cluster->replace_disk("b", initial_image);
  cluster->replace_disk("c", old_images.at("c"));
  expect_no_service_with_damaged_store("b");
}

TEST_F(LostDisk, new_controller_does_not_await_a_damaged_store_beside_an_unfinished_snapshot) {
  get_node("a").cut_power();
  evict_all_but({"b", "c"});
  ASSERT_TRUE(write_to_primary("x"));
  get_node("a").get_disk().replace_image({});
  cluster->damage_store("b");
  cluster->get_control_plane().restart_controller(0);
  expect_recovery_with({"x"});
}

TEST_F(LostDisk, single_survivor_serves_once_the_majority_is_declared_lost) {
  lose_for_good("a");
  cluster->replace_disk("b", {});
  restart_node("c");
  expect_no_service();
  cluster->declare_lost("b");
  wait_for_serving_nodes({"c"});
  EXPECT_TRUE(read_from("c"));
  expect_recovery_with({"initial"});
}

TEST_F(LostDisk, single_survivor_acknowledges_no_write_until_it_has_a_copy) {
  get_node("b").cut_power();
  get_node("c").cut_power();
  std::optional<bool> is_acknowledged;
  get_node("a").submit_write("logged", [&](bool is_success) { is_acknowledged = is_success; });
  cluster->run_for(seconds(3));
  lose_for_good("b");
  lose_for_good("c");
  wait_for_serving_nodes({"a"});
  wait_until([&] { return is_acknowledged.has_value(); });
  EXPECT_EQ(is_acknowledged, false);
  EXPECT_FALSE(write_to_primary("refused"));
  EXPECT_FALSE(get_image("a").applied.requests.contains("refused"));
  get_node("b").start_process();
  wait_for_serving_nodes({"a", "b"});
  EXPECT_TRUE(write_to_primary("copied"));
  expect_recovery_with({"initial", "copied"});
}

}  // namespace
}  // namespace driftless::simulator
