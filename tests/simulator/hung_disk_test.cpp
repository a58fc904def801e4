// The disks of some nodes hang, or are slow, while the nodes store the model of an upgrade.
#include <random>

#include "controller/planning/cluster_model.h"
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

constexpr uint64_t kTargetSpace = 0xb2;

class HungDisk : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam(), .has_coordinator = true});
    cluster->get_control_plane().set_report_editor(std::bind_front(&HungDisk::add_spaces, this));
    cluster->run_for(seconds(1));
  }

  // A node builds the target space at once, unless its disk hangs or is slow.
  void add_spaces(const std::string& node, const proto::SpaceSettings& settings,
                  proto::MemberReport& report) {
    if (hung_nodes.contains(node) || slow_nodes.contains(node)) {
      report.set_oldest_file_operation_id(hung_nodes.contains(node) ? 1 : ++last_operation_id);
    }
    for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
      for (const uint64_t space : std::set{settings.active().space(), settings.target().space()}) {
        if (space != kTargetSpace || report.oldest_file_operation_id() == 0) {
          proto::SpaceReport& space_report = *replica.mutable_vectors()->add_spaces();
          space_report.set_space(space);
          space_report.set_measured_space(space);
          space_report.set_state(proto::REPLICA_VERIFIED);
          *report.mutable_embedder()->add_spaces() = space_report;
        }
      }
    }
    has_switched |= settings.active().space() == kTargetSpace;
  }

  void start_upgrade() { cluster->get_control_plane().start_upgrade(kTargetSpace); }

  std::set<std::string> list_searchable_nodes() const {
    std::set<std::string> nodes;
    const ClusterModel* model = cluster->get_control_plane().find_active_model();
    for (const proto::ReplicaRoute& replica : model->shards.at(0).route.replicas()) {
      if (is_searchable(replica)) {
        nodes.insert(replica.node());
      }
    }
    return nodes;
  }

  std::mt19937_64 generator{GetParam()};
  std::set<std::string> hung_nodes;
  std::set<std::string> slow_nodes;
  uint64_t last_operation_id = 1;
  bool has_switched = false;
};

TEST_P(HungDisk, of_one_node_does_not_stall_an_upgrade) {
  const std::string hung_node = cluster->get_node_names()[GetParam() % 3];
  hung_nodes = {hung_node};
  start_upgrade();
  cluster->run_for(milliseconds(generator() % 6000));
  start_write(get_configuration().primary(), "pending");
  if (generator() % 2 == 0) {
    restart_node(cluster->get_node_names()[generator() % 3]);
  }
  if (generator() % 2 == 0) {
    cluster->get_control_plane().restart_controller(0);
  }
  cluster->run_for(seconds(15));
  ASSERT_TRUE(has_switched);
  const uint64_t epoch = get_configuration().epoch();
  cluster->run_for(seconds(30));
  ASSERT_EQ(get_configuration().epoch(), epoch);
  ASSERT_NE(get_configuration().primary(), hung_node);
  ASSERT_TRUE(write_to_primary("later"));
  hung_nodes.clear();
  expect_recovery_with({"initial", "later"});
}

TEST_P(HungDisk, of_a_majority_prevents_the_switch) {
  hung_nodes = {"a", "b", "c"};
  hung_nodes.erase(cluster->get_node_names()[GetParam() % 3]);
  start_upgrade();
  cluster->run_for(seconds(30));
  ASSERT_FALSE(has_switched);
  hung_nodes.erase(hung_nodes.begin());
  wait_until([&] { return has_switched; });
}

TEST_P(HungDisk, stops_serving_searches_before_the_switch) {
  hung_nodes = {"a"};
  slow_nodes = {"b"};
  start_upgrade();
  cluster->run_for(seconds(15));
  ASSERT_FALSE(has_switched);
  ASSERT_EQ(list_searchable_nodes(), (std::set<std::string>{"b", "c"}));
  slow_nodes.clear();
  wait_until([&] { return has_switched; });
  hung_nodes.clear();
  cluster->run_for(seconds(15));
  ASSERT_EQ(list_searchable_nodes(), (std::set<std::string>{"a", "b", "c"}));
}

TEST_P(HungDisk, serves_searches_again_if_the_others_are_no_majority) {
  hung_nodes = {"a"};
  slow_nodes = {"b"};
  start_upgrade();
  cluster->run_for(seconds(15));
  get_node("c").cut_power();
  cluster->run_for(seconds(10));
  ASSERT_FALSE(has_switched);
  ASSERT_EQ(list_searchable_nodes(), (std::set<std::string>{"a", "b"}));
}

TEST_P(HungDisk, is_not_inferred_from_a_slow_build) {
  slow_nodes = {"a"};
  start_upgrade();
  cluster->run_for(seconds(30));
  ASSERT_FALSE(has_switched);
  ASSERT_EQ(get_configuration().primary(), "a");
  slow_nodes.clear();
  wait_until([&] { return has_switched; });
}

TEST_P(HungDisk, changes_no_epoch_without_an_upgrade) {
  const uint64_t epoch = get_configuration().epoch();
  hung_nodes = {"a"};
  cluster->run_for(seconds(30));
  ASSERT_EQ(get_configuration().epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HungDisk, testing::Range<uint64_t>(1, 31));

}  // namespace
}  // namespace driftless::simulator
