// The last step of a move, in which its source "c" and its destination "d" share a vote.
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class SharedVote : public Scenario {
 protected:
  // Returns as soon as etcd has the activation with four voters, of which no replica knows yet.
  void start_move(bool has_coordinator) {
    start_cluster({.node_count = 4, .has_coordinator = has_coordinator});
    cluster->set_desired_nodes({"a", "b", "d"});
    wait_until([&] { return list_serving_nodes(get_configuration()).size() == 4; });
  }
};

TEST_F(SharedVote, reads_and_writes_survive_the_loss_of_the_source_and_the_destination) {
  for (const bool has_coordinator : {false, true}) {
    start_move(has_coordinator);
    get_node("c").cut_power();
    get_node("d").cut_power();
    EXPECT_TRUE(read_from("b", milliseconds(500)));
    EXPECT_TRUE(write_to("a", "x", seconds(3)));
    expect_recovery_with({"initial", "x"});
  }
}

TEST_F(SharedVote, other_two_voters_restart_the_shard_from_their_disks) {
  start_move(false);
  get_node("c").cut_power();
  get_node("d").cut_power();
  restart_node("a");
  restart_node("b");
  wait_for_serving_nodes({"a", "b"});
  EXPECT_TRUE(write_to_primary("x"));
  expect_recovery_with({"initial", "x"});
}

TEST_F(SharedVote, source_and_destination_serve_nothing_without_the_others) {
  start_move(false);
  wait_until([&] { return is_serving("d"); });
  ASSERT_EQ(list_serving_nodes(get_configuration()).size(), 4);
  cut_links_between("c", {"a", "b"});
  cut_links_between("d", {"a", "b"});
  EXPECT_FALSE(read_from("d", milliseconds(300)));
  expect_recovery_with({"initial"});
}

TEST_F(SharedVote, redirected_move_first_drops_one_of_the_two) {
  start_move(false);
  cluster->set_desired_nodes({"a", "c", "d"});
  expect_recovery_with({"initial"});
}

}  // namespace
}  // namespace driftless::simulator
