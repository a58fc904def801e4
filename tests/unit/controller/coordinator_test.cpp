#include <gmock/gmock.h>

#include "controller/planning/node_removal.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

proto::DriftIncident make_incident(const std::string& id, uint32_t revision) {
  proto::DriftIncident incident;
  incident.set_id(id);
  incident.set_revision(revision);
  return incident;
}

class CoordinatorTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_for(2s);
    ASSERT_EQ(cluster.get_pending_condition(), "");
  }

  CoordinatorHarness cluster{6, 3, 3};
};

TEST(CoordinatorStartTest, places_shards_only_after_initial_nodes_register) {
  CoordinatorHarness cluster(4, 3, 5);
  cluster.members["node-4"].is_running = false;
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_pending_condition(), HasSubstr("registered"));
  EXPECT_EQ(cluster.get_route(3).replicas_size(), 0);

  cluster.members["node-4"].is_running = true;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_EQ(cluster.get_state().at("passage_count"), 40);
}

TEST(DecisionTest, is_full_before_its_records_exceed_the_request_limit_of_etcd) {
  proto::StoredRecord record;
  for (uint32_t shard = 0; shard < 4096; ++shard) {
    (*record.mutable_node()->mutable_lost_epochs())[shard] = uint64_t{1} << 40;
  }
  Decision decision;
  while (decision.has_capacity()) {
    decision.written.push_back(record);
  }
  EXPECT_GT(decision.written.size(), 1);
  EXPECT_LT(decision.written.size() * record.ByteSizeLong(), 1400 << 10);
}

TEST(CoordinatorStartTest, starts_1200_replicas_in_few_transactions_and_then_stays_idle) {
  CoordinatorHarness cluster(400, 3, 400);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_LE(cluster.transaction_count, 20);

  const size_t transaction_count = cluster.transaction_count;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.transaction_count, transaction_count);
  EXPECT_EQ(cluster.members["node-7"].view.assignments.size(), 3);
  EXPECT_EQ(cluster.members["node-7"].last_response.ByteSizeLong(), 0);
  EXPECT_EQ(cluster.make_heartbeat("node-7").report().replicas_size(), 0);
}

TEST_F(CoordinatorTest, fails_over_after_timeout_and_readmits_restarted_node) {
  ASSERT_EQ(cluster.get_route(0).primary(), "node-0");
  cluster.members["node-0"].is_running = false;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_route(0).primary(), "node-0");
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_route(0).primary(), "node-1");
  EXPECT_EQ(cluster.get_route(3).primary(), "node-2");
  EXPECT_EQ(cluster.get_state().at_pointer("/shards/0/replicas/0/state"), "unreachable");

  cluster.start_member("node-0");
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_EQ(cluster.get_route(0).primary(), "node-0");
}

TEST_F(CoordinatorTest, new_tenure_changes_nothing_and_sends_no_view_before_nodes_report) {
  const size_t transaction_count = cluster.transaction_count;
  cluster.start_tenure();
  cluster.members["node-2"].is_running = false;
  cluster.run_for(1500ms);
  EXPECT_FALSE(cluster.members["gateway-0"].last_response.has_update());

  cluster.members["node-2"].is_running = true;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_EQ(cluster.transaction_count, transaction_count);
}

TEST_F(CoordinatorTest, new_tenure_fails_over_node_that_never_reports) {
  cluster.members["node-0"].is_running = false;
  cluster.start_tenure();
  cluster.run_for(2500ms);
  EXPECT_EQ(cluster.get_route(0).primary(), "node-1");
}

TEST_F(CoordinatorTest, sends_no_view_to_gateway_before_its_record_is_stored) {
  cluster.start_member("gateway-1", proto::ROLE_GATEWAY);
  cluster.send_heartbeat("gateway-1");
  EXPECT_FALSE(cluster.members["gateway-1"].last_response.has_update());
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.members["gateway-1"].view.routes.size(), 6);
}

TEST_F(CoordinatorTest, lists_dead_gateway_until_its_removal) {
  cluster.start_member("gateway-1", proto::ROLE_GATEWAY);
  cluster.run_for(1s);
  cluster.members["gateway-1"].is_running = false;
  cluster.run_for(11min);
  for (auto& [name, member] : cluster.members) {
    member.view = member.stored_view = {};
  }
  cluster.start_tenure();
  cluster.run_for(1s);
  const ClusterView& view = cluster.members["gateway-0"].view;
  ASSERT_TRUE(view.members.contains("gateway-1"));
  EXPECT_FALSE(view.members.at("gateway-1").is_alive());

  ASSERT_EQ(cluster.run_command(plan_node_removal, "gateway-1"), "");
  cluster.start_tenure();  // Every view still lists the gateway.
  cluster.run_for(1s);
  EXPECT_FALSE(view.members.contains("gateway-1"));
  EXPECT_THAT(view.settings.removed_nodes(), testing::ElementsAre("gateway-1"));
}

TEST_F(CoordinatorTest, reveals_no_configuration_before_commit) {
  const uint64_t epoch = cluster.get_route(0).epoch();
  cluster.start_member("node-0");
  cluster.send_heartbeat("node-0");
  ASSERT_GT(cluster.coordinator->plan_decision().get_record_count(), 0);
  cluster.send_heartbeat("node-1");
  EXPECT_EQ(cluster.members["node-1"].view.assignments.at(ShardId{0}).configuration().epoch(), epoch);
}

TEST_F(CoordinatorTest, refuses_stale_foreign_and_duplicate_senders) {
  const auto get_error = [&](const proto::HeartbeatRequest& request) {
    return cluster.coordinator->handle_heartbeat(request).error().message;
  };
  const proto::HeartbeatRequest delayed = cluster.make_heartbeat("node-0");
  cluster.send_heartbeat("node-0");
  EXPECT_THAT(get_error(delayed), HasSubstr("arrived after"));

  proto::HeartbeatRequest foreign = cluster.make_heartbeat("node-0");
  foreign.set_cluster_id("other");
  EXPECT_THAT(get_error(foreign), HasSubstr("belongs to cluster other"));

  const proto::HeartbeatRequest superseded = cluster.make_heartbeat("node-0");
  cluster.start_member("node-0");
  cluster.send_heartbeat("node-0");
  EXPECT_THAT(get_error(superseded), HasSubstr("in use"));

  cluster.start_member("node-1", proto::ROLE_GATEWAY);
  EXPECT_THAT(get_error(cluster.make_heartbeat("node-1")), HasSubstr("in use"));
}

TEST_F(CoordinatorTest, compares_fingerprints_with_reference_even_if_all_replicas_agree) {
  for (const char* node : {"node-0", "node-1", "node-2"}) {
    cluster.members[node].edit_report = [](proto::MemberReport& report) {
      for (int index = 1; index < report.replicas_size(); ++index) {
        report.mutable_replicas(index)->mutable_vectors()->mutable_spaces(0)->set_measured_space(0xb2);
      }
    };
  }
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_route(0).replicas(0).state(), proto::REPLICA_VERIFIED);
  EXPECT_EQ(cluster.get_route(1).replicas(0).state(), proto::REPLICA_DRIFTED);
  const boost::json::value group = cluster.get_state().at_pointer("/fingerprints/1");
  EXPECT_EQ(group.at("is_reference"), false);
  EXPECT_EQ(group.at("shards"), (boost::json::array{1, 2, 3, 4, 5}));
}

TEST_F(CoordinatorTest, counts_each_incident_once_and_acknowledges_it_after_commit) {
  SimulatedMember& node = cluster.members["node-0"];
  node.edit_report = [](proto::MemberReport& report) { *report.add_incidents() = make_incident("a", 1); };
  cluster.send_heartbeat("node-0");
  EXPECT_EQ(node.last_response.stored_incidents_size(), 0);
  cluster.run_for(200ms);
  EXPECT_EQ(node.last_response.stored_incidents_size(), 1);

  cluster.start_tenure();
  node.edit_report = [](proto::MemberReport& report) {
    *report.add_incidents() = make_incident("a", 2);
    *report.add_incidents() = make_incident("b", 1);
  };
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_state().at("drift_alarm_count"), 2);
  EXPECT_EQ(cluster.records.at("/driftless/state/incidents/a").incident().revision(), 2);
}

TEST_F(CoordinatorTest, stores_no_anchor_text_and_removes_it_from_records_of_earlier_releases) {
  proto::DriftIncident incident = make_incident("a", 1);
  incident.set_explanation(R"({"examples":[{"anchor":7,"text":"vandelay"}]})");
  cluster.members["node-0"].edit_report = [&](proto::MemberReport& report) {
    *report.add_incidents() = incident;
  };
  cluster.run_for(500ms);
  const auto get_record = [&] {
    return cluster.records.at("/driftless/state/incidents/a").mutable_incident();
  };
  EXPECT_EQ(get_record()->explanation(), R"({"examples":[{"anchor":7,"text":""}]})");

  *get_record() = incident;
  cluster.start_tenure();
  cluster.run_for(2s);
  EXPECT_EQ(get_record()->explanation(), R"({"examples":[{"anchor":7,"text":""}]})");
  EXPECT_EQ(cluster.get_state().at("drift_alarm_count"), 1);
}

TEST_F(CoordinatorTest, closes_incident_of_restarted_process_once_replica_is_verified) {
  cluster.members["node-0"].edit_report = [](proto::MemberReport& report) {
    proto::DriftIncident& incident = *report.add_incidents() = make_incident("a", 1);
    incident.set_process("node-0");
    incident.set_shard(0);
    report.mutable_replicas(0)->mutable_vectors()->mutable_spaces(0)->set_state(proto::REPLICA_REPAIRING);
  };
  const auto get_repair_time = [&] {
    return cluster.records.at("/driftless/state/incidents/a").incident().repaired_unix_ms();
  };
  cluster.run_for(15s);
  EXPECT_EQ(get_repair_time(), 0);
  cluster.start_member("node-0");
  cluster.run_for(15s);
  EXPECT_GT(get_repair_time(), 0);
  EXPECT_EQ(cluster.get_state().at("drift_alarm_count"), 1);
}

TEST_F(CoordinatorTest, bounds_incident_history_and_keeps_counting) {
  size_t incident_count = 0;
  cluster.members["node-0"].edit_report = [&](proto::MemberReport& report) {
    for (int index = 0; index < 30; ++index) {
      *report.add_incidents() = make_incident(fmt::format("{:06}", incident_count++), 1);
    }
  };
  cluster.run_for(20s);
  ASSERT_GT(incident_count, IncidentHistory::kMaxStoredCount);
  EXPECT_EQ(cluster.get_state().at("drift_alarm_count"), incident_count);
  proto::IncidentListRequest request;
  request.set_limit(100000);
  EXPECT_EQ(cluster.coordinator->get_incidents().list_incidents(request).incidents_size(),
            IncidentHistory::kMaxStoredCount);
  EXPECT_FALSE(cluster.records.contains("/driftless/state/incidents/000000"));
}

}  // namespace
}  // namespace driftless
