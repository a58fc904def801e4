#include "controller/planning/node_capacity.h"

#include <gmock/gmock.h>

#include "controller/planning/node_removal.h"
#include "controller/planning/shard_splits.h"
#include "controller/planning/upgrade_plan.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

// Four nodes with nine replicas each. A replica takes 2 GiB of disk, of which 0.5 GiB are vectors.
class NodeCapacityTest : public testing::Test {
 protected:
  struct NodeSize {
    uint64_t disk_gib = 100;
    uint64_t memory_gib = 100;
  };

  NodeCapacityTest() {
    for (int index = 0; index < 4; ++index) {
      report_resources(fmt::format("node-{}", index));
    }
    cluster_.run_for(std::chrono::seconds(5));
  }

  void report_resources(const std::string& node) {
    cluster_.members[node].edit_report = [this, node](proto::MemberReport& report) {
      uint64_t replica_count = 0;
      for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
        const bool is_empty_child = are_children_empty_ && status.log().shard() >= 12;
        status.set_passage_count(is_empty_child ? 0 : passage_count_);
        replica_count += is_empty_child ? 0 : 1;
        if (is_empty_child && status.has_split()) {
          status.mutable_split()->set_stage(proto::SPLIT_COPYING);
        }
      }
      proto::NodeResources& resources = *report.mutable_resources();
      resources.set_disk_size_bytes(sizes_[node].disk_gib * kGibibyte);
      resources.set_replica_file_bytes(2 * kGibibyte * replica_count);
      resources.set_vector_file_bytes(kGibibyte / 2 * replica_count);
      ASSERT_LE(resources.replica_file_bytes(), resources.disk_size_bytes()) << node;
      resources.set_disk_free_bytes(resources.disk_size_bytes() - resources.replica_file_bytes());
      resources.set_memory_used_bytes(3 * kGibibyte / 4 * replica_count);
      resources.set_memory_free_bytes(sizes_[node].memory_gib * kGibibyte - resources.memory_used_bytes());
    };
  }

  void resize_nodes(NodeSize size) {
    for (auto& [node, node_size] : sizes_) {
      node_size = size;
    }
    cluster_.run_for(std::chrono::seconds(1));
  }

  void lose_first_node() {
    cluster_.members["node-0"].is_running = false;
    cluster_.run_for(std::chrono::seconds(20));
  }

  size_t count_replicas(const std::string& node) const {
    return count_hosted_replicas(cluster_.coordinator->get_model())[node];
  }

  std::string start_upgrade() {
    proto::ModelReference target;
    target.set_space(kReferenceSpace + 1);
    return cluster_.run_command(plan_upgrade_start, target);
  }

  void start_unfinished_split() {
    are_children_empty_ = true;
    ASSERT_EQ(cluster_.run_command(plan_split_target, 13U), "");
    cluster_.run_for(std::chrono::seconds(2));
  }

  bool is_shard_full(uint32_t shard) const {
    return cluster_.coordinator->get_model().get_shard(ShardId{shard}).is_disk_full;
  }

  uint64_t passage_count_ = 1000;  // Of each replica.
  bool are_children_empty_ = false;
  std::map<std::string, NodeSize> sizes_;
  CoordinatorHarness cluster_{12, 3, 4, {.rebuild_timeout = std::chrono::seconds(2)}};
};

TEST_F(NodeCapacityTest, rebuilds_only_what_fits_and_continues_on_an_added_node) {
  resize_nodes({.disk_gib = 22});
  lose_first_node();
  EXPECT_EQ(count_replicas("node-1"), 10);
  EXPECT_EQ(count_replicas("node-0"), 6);
  EXPECT_THAT(
      cluster_.coordinator->list_shortages(),
      ElementsAre(testing::ContainsRegex("^6 replicas wait .* lacks 1.7 GiB of disk space for shard")));

  cluster_.start_member("node-4");
  report_resources("node-4");
  cluster_.run_for(std::chrono::seconds(20));
  EXPECT_EQ(count_replicas("node-0"), 0);
  EXPECT_THAT(cluster_.coordinator->list_shortages(), IsEmpty());
}

TEST_F(NodeCapacityTest, rebuild_waits_for_memory) {
  resize_nodes({.memory_gib = 10});
  lose_first_node();
  EXPECT_EQ(count_replicas("node-0"), 9);
  EXPECT_THAT(cluster_.coordinator->list_shortages(), ElementsAre(HasSubstr("of memory for shard")));
}

TEST_F(NodeCapacityTest, refuses_drain_and_upgrade_that_do_not_fit) {
  resize_nodes({.disk_gib = 22});
  EXPECT_THAT(cluster_.run_command(plan_drain, "node-0", true), HasSubstr("lack 10.7 GiB of disk space"));
  EXPECT_THAT(start_upgrade(), HasSubstr("node-0 and 3 more lack up to 3.2 GiB of disk space"));
  resize_nodes({.memory_gib = 17});
  EXPECT_THAT(start_upgrade(), HasSubstr("551 MiB of memory"));
  resize_nodes({});
  EXPECT_EQ(start_upgrade(), "");
}

TEST_F(NodeCapacityTest, refuses_drain_whose_only_destination_lacks_room) {
  // node-3 must take three replicas. It has room for none with 20 GiB, and for one with 22 GiB.
  for (const uint64_t disk_gib : {20, 22}) {
    sizes_["node-3"].disk_gib = disk_gib;
    cluster_.run_for(std::chrono::seconds(1));
    EXPECT_THAT(cluster_.run_command(plan_drain, "node-0", true), HasSubstr("only node-3 can take"));
  }
  sizes_["node-3"].disk_gib = 26;
  cluster_.run_for(std::chrono::seconds(1));
  ASSERT_EQ(cluster_.run_command(plan_drain, "node-0", true), "");
  cluster_.run_for(std::chrono::seconds(20));
  EXPECT_EQ(count_replicas("node-0"), 0);
}

TEST_F(NodeCapacityTest, drain_that_runs_out_of_room_has_a_blocked_reason) {
  ASSERT_EQ(cluster_.run_command(plan_drain, "node-0", true), "");
  sizes_["node-3"].disk_gib = 20;
  cluster_.run_for(std::chrono::seconds(20));
  EXPECT_EQ(count_replicas("node-0"), 3);
  EXPECT_THAT(cluster_.get_state().at_pointer("/nodes/0/blocked_reason").as_string().c_str(),
              HasSubstr("node-3 lacks 1.6 GiB of disk space"));
  resize_nodes({});
  cluster_.run_for(std::chrono::seconds(20));
  EXPECT_EQ(count_replicas("node-0"), 0);
}

TEST_F(NodeCapacityTest, split_that_waits_for_room_continues_on_added_nodes) {
  ASSERT_EQ(cluster_.run_command(plan_split_target, 13U), "");
  resize_nodes({.disk_gib = 20});
  cluster_.run_for(std::chrono::seconds(5));
  ASSERT_THAT(cluster_.coordinator->list_shortages(), Contains(HasSubstr("for the children of shard 0")));
  for (const char* node : {"node-4", "node-5"}) {
    cluster_.start_member(node);
    report_resources(node);
  }
  cluster_.run_for(std::chrono::seconds(60));
  EXPECT_FALSE(is_splitting(cluster_.coordinator->get_model()));
  EXPECT_GT(count_replicas("node-4"), 0);
}

TEST_F(NodeCapacityTest, split_moves_its_parent_off_a_full_node_of_a_balanced_cluster) {
  const std::string full_node = cluster_.get_route(0).primary();
  ASSERT_EQ(cluster_.run_command(plan_split_target, 13U), "");
  sizes_[full_node].disk_gib = 20;
  cluster_.run_for(std::chrono::seconds(60));
  EXPECT_FALSE(is_splitting(cluster_.coordinator->get_model()));
  const size_t transaction_count = cluster_.transaction_count;
  cluster_.run_for(std::chrono::seconds(20));
  EXPECT_EQ(cluster_.transaction_count, transaction_count);
}

TEST_F(NodeCapacityTest, split_that_cannot_fit_stops_moving_replicas) {
  ASSERT_EQ(cluster_.run_command(plan_split_target, 13U), "");
  resize_nodes({.disk_gib = 20});
  cluster_.start_member("node-4");
  sizes_["node-4"].disk_gib = 6;
  report_resources("node-4");
  cluster_.run_for(std::chrono::seconds(60));
  const size_t transaction_count = cluster_.transaction_count;
  cluster_.run_for(std::chrono::seconds(20));
  EXPECT_EQ(cluster_.transaction_count, transaction_count);
  EXPECT_THAT(cluster_.coordinator->list_shortages(), Contains(HasSubstr("for the children of shard 0")));
}

TEST_F(NodeCapacityTest, refuses_writes_only_while_no_majority_has_space) {
  const auto count_full_shards = [&] {
    cluster_.run_for(std::chrono::seconds(1));
    return std::ranges::count_if(cluster_.members["node-0"].view.assignments,
                                 [](const auto& entry) { return entry.second.is_disk_full(); });
  };
  sizes_["node-0"].disk_gib = 18;
  EXPECT_EQ(count_full_shards(), 0);
  EXPECT_THAT(cluster_.coordinator->list_shortages(), Contains(HasSubstr("the disk of node-0 is full")));
  resize_nodes({.disk_gib = 18});
  EXPECT_EQ(count_full_shards(), 9);
  resize_nodes({});
  EXPECT_EQ(count_full_shards(), 0);
}

TEST_F(NodeCapacityTest, no_shard_writes_to_a_full_node_that_another_shard_needs) {
  sizes_["node-0"].disk_gib = sizes_["node-1"].disk_gib = 18;
  cluster_.run_for(std::chrono::seconds(1));
  // Half of the shards have only one of the two nodes.
  EXPECT_THAT(cluster_.coordinator->list_shortages(), Contains(HasSubstr("12 shards refuse writes")));
}

TEST_F(NodeCapacityTest, refuses_writes_after_which_the_nodes_could_not_restart) {
  passage_count_ = 4'000'000;
  resize_nodes({.memory_gib = 11});
  EXPECT_FALSE(is_shard_full(0));
  resize_nodes({.memory_gib = 10});
  EXPECT_TRUE(is_shard_full(0));
  EXPECT_THAT(cluster_.coordinator->list_shortages(),
              Contains(HasSubstr("MiB of memory to take more writes")));
  resize_nodes({});
  EXPECT_FALSE(is_shard_full(0));
}

TEST_F(NodeCapacityTest, writes_leave_the_space_that_a_started_split_needs) {
  start_unfinished_split();
  resize_nodes({.disk_gib = 22});
  EXPECT_FALSE(is_shard_full(0));
  resize_nodes({.disk_gib = 21});
  EXPECT_TRUE(is_shard_full(0));
  EXPECT_FALSE(is_shard_full(12));
  EXPECT_THAT(cluster_.coordinator->list_shortages(),
              Contains(HasSubstr("lacks 320 MiB of disk space for writes beside the copy of a split")));
}

TEST_F(NodeCapacityTest, copy_pauses_for_one_full_node_and_moves_to_an_added_one) {
  start_unfinished_split();
  const std::string full_node = cluster_.get_route(0).primary();
  for (auto& [node, size] : sizes_) {
    size.disk_gib = node == full_node ? 18 : 22;
  }
  cluster_.run_for(std::chrono::seconds(1));
  EXPECT_FALSE(is_shard_full(0));
  EXPECT_TRUE(is_shard_full(12));
  cluster_.start_member("node-4");
  report_resources("node-4");
  cluster_.run_for(std::chrono::seconds(60));
  EXPECT_FALSE(is_shard_full(12));
  const size_t transaction_count = cluster_.transaction_count;
  cluster_.run_for(std::chrono::seconds(20));
  EXPECT_EQ(cluster_.transaction_count, transaction_count);
}

}  // namespace
}  // namespace driftless
