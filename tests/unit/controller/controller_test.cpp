// Controllers and control clients in one process, on real sockets and a real etcd.
#include "controller/controller.h"

#include <gmock/gmock.h>

#include "common/concurrency/blocking.h"
#include "common/json.h"
#include "controller/coordinator/incident_history.h"
#include "controller/etcd/election.h"
#include "controller/etcd/record_format.h"
#include "controller/etcd/record_store.h"
#include "membership/control_client.h"
#include "unit/controller/ideal_replicas.h"
#include "unit/membership/etcd_server.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

class TestMember {
 public:
  TestMember(const std::string& name, proto::MemberRole role, std::vector<std::string> controller_addresses,
             const std::filesystem::path& directory)
      : client({.name = name,
                .role = role,
                .controller_addresses = std::move(controller_addresses),
                .data_directory = directory / name,
                .credentials = credentials,
                .collect_report = [this, name] {
                  const ClusterViewPointer view = client.get_view();
                  return view ? make_ideal_report(*view, name, 1) : proto::MemberReport();
                }}) {
    std::filesystem::create_directories(directory / name);
    client.register_methods(server_);
    DRIFTLESS_CHECK(client.start(server_.listen("127.0.0.1:0").value()));
  }
  ~TestMember() {
    client.stop();
    loop_.stop();
  }

  RpcCredentials credentials;
  ControlClient client;

 private:
  EventLoop loop_{"member"};
  RpcServer server_{loop_, credentials};
};

class ControllerTest : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<std::string> addresses;
    for (const char* name : {"controller-0", "controller-1"}) {
      controllers[name] = Controller::start({.name = name,
                                             .listen_address = "127.0.0.1:0",
                                             .data_directory = etcd.get_directory() / name,
                                             .etcd_urls = {etcd.get_url()}})
                              .value();
      addresses.push_back(controllers[name]->get_address());
    }
    for (const char* name : {"node-0", "node-1", "node-2"}) {
      members.try_emplace(name, name, proto::ROLE_NODE, addresses, etcd.get_directory());
    }
    members.try_emplace("gateway", "gateway", proto::ROLE_GATEWAY, addresses, etcd.get_directory());
    ASSERT_TRUE(wait_for_field("/passage_count", 40));
    ASSERT_TRUE(wait_for_field("/shards/0/replicas/0/primary", true));
  }

  boost::json::value fetch_field(std::string_view pointer) {
    const auto state = wait_for_result<std::string>(5s, [&](auto on_state) {
                         members.at("gateway").client.fetch_cluster_state(std::move(on_state));
                       }).and_then([](const std::string& text) { return parse_json(text); });
    boost::json::error_code error;
    const boost::json::value* field = state ? state->find_pointer(pointer, error) : nullptr;
    return field == nullptr ? "missing" : *field;
  }

  bool wait_for_field(std::string_view pointer, const boost::json::value& expected) {
    return wait_until([&] { return fetch_field(pointer) == expected; });
  }

  EtcdServer etcd;
  std::map<std::string, std::unique_ptr<Controller>> controllers;
  std::map<std::string, TestMember> members;
};

TEST_F(ControllerTest, standby_takes_over_and_fails_over_node) {
  boost::json::value active;
  ASSERT_TRUE(wait_until([&] { return (active = fetch_field("/active_controller")).is_string(); }));
  ASSERT_EQ(controllers.erase(std::string(active.as_string())), 1);
  members.erase("node-0");
  EXPECT_TRUE(wait_for_field("/active_controller", boost::json::value(controllers.begin()->first)));
  EXPECT_TRUE(wait_for_field("/shards/0/replicas/1/primary", true));
  EXPECT_TRUE(wait_for_field("/shards/0/replicas/0/state", "unreachable"));
}

TEST_F(ControllerTest, members_keep_last_view_while_etcd_is_down) {
  ASSERT_TRUE(wait_for_field("/shards/3/replicas/2/state", "verified"));
  etcd.kill_process();
  ASSERT_TRUE(wait_until([&] { return !members.at("gateway").client.is_connected(); }));
  EXPECT_EQ(fetch_field("/active_controller"), nullptr);
  EXPECT_EQ(fetch_field("/shards/3/replicas/2/state"), "verified");

  etcd.start();
  EXPECT_TRUE(wait_until([&] { return fetch_field("/active_controller") != nullptr; }));
}

proto::LeaderRecord make_candidate(const std::string& name) {
  proto::LeaderRecord candidate;
  candidate.set_name(name);
  candidate.set_address(name + ":1");
  return candidate;
}

Decision make_decision(uint32_t shard_count) {
  Decision decision;
  decision.written.emplace_back().mutable_cluster()->set_shard_count(shard_count);
  return decision;
}

TEST(ElectionTest, deposed_controller_cannot_commit) {
  EtcdServer server;
  const auto etcd = server.create_client();
  Election first(*etcd, make_candidate("first"));
  Election second(*etcd, make_candidate("second"));
  RecordStore deposed_store(*etcd, first.run_campaign().value());
  ASSERT_TRUE(deposed_store.commit(make_decision(1)));

  // The first controller is paused, and its lease expires.
  ElectionResult result;
  ASSERT_TRUE(wait_until([&] { return (result = second.run_campaign().value()).has_won; }));
  EXPECT_EQ(deposed_store.commit(make_decision(2)).error().code, ErrorCode::kConflict);
  EXPECT_EQ(first.renew_tenure().error().code, ErrorCode::kNotPrimary);
  EXPECT_EQ(RecordStore(*etcd, result).load_records().value().at(0).cluster().shard_count(), 1);
}

// Two servers stand for one etcd before and after a restore.
TEST(ElectionTest, tenure_is_fenced_although_its_revision_is_reused) {
  EtcdServer original_server;
  EtcdServer restored_server;
  const auto original_etcd = original_server.create_client();
  const auto restored_etcd = restored_server.create_client();
  const ElectionResult first = Election(*original_etcd, make_candidate("first")).run_campaign().value();
  const ElectionResult second = Election(*restored_etcd, make_candidate("second")).run_campaign().value();
  ASSERT_EQ(first.revision, second.revision);
  const Status status = RecordStore(*restored_etcd, first).commit(make_decision(1));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kConflict);
}

TEST(ElectionTest, standby_deposes_controller_that_nodes_cannot_reach) {
  EtcdServer server;
  const auto start_controller = [&](const std::string& name) {
    return Controller::start({.name = name,
                              .listen_address = "127.0.0.1:0",
                              .data_directory = server.get_directory() / name,
                              .etcd_urls = {server.get_url()}})
        .value();
  };
  const auto unreachable = start_controller("unreachable");
  const auto etcd = server.create_client();
  ASSERT_TRUE(wait_until([&] { return etcd->get_entry(kLeaderKey).value().has_value(); }));
  const auto standby = start_controller("standby");
  const TestMember node("node-0", proto::ROLE_NODE, {standby->get_address()}, server.get_directory());
  EXPECT_TRUE(wait_until([&] { return node.client.get_view() != nullptr; }));
}

TEST(RecordStoreTest, commits_the_largest_decision) {
  EtcdServer server;
  const auto etcd = server.create_client();
  Decision decision = make_decision(1);
  while (decision.has_capacity()) {
    proto::DriftIncident& incident = *decision.written.emplace_back().mutable_incident();
    incident.set_id(std::to_string(decision.get_record_count()));
    incident.set_detail(std::string(IncidentHistory::kMaxIncidentBytes, 'x'));
  }
  const EtcdLease lease = etcd->grant_lease(600s).value();
  const EtcdRevision revision = etcd->commit({{}, {{std::string(kLeaderKey), "leader", lease}}}).value();
  RecordStore store(*etcd, {.revision = revision, .lease = lease});
  const Status status = store.commit(decision);
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_EQ(store.load_records().value().size(), Decision::kMaxRecordCount);
}

TEST(RecordStoreTest, commit_outlasts_an_endpoint_that_has_stopped) {
  EtcdServer stopped_server;
  stopped_server.kill_process();
  EtcdServer server;
  const EtcdRevision revision =
      server.create_client()->commit({{}, {{std::string(kLeaderKey), "leader"}}}).value();
  const auto etcd =
      EtcdClient::create(server.get_loop(), {stopped_server.get_url(), server.get_url()}).value();
  RecordStore store(*etcd, {.revision = revision});
  ASSERT_TRUE(store.commit(make_decision(1)));
  EXPECT_EQ(etcd->get_entry(kLastDecisionKey).value()->revision, revision + 1);
  EXPECT_EQ(etcd->probe_members(), (std::vector{false, true}));
}

TEST(RecordStoreTest, compacts_history_from_before_previous_call) {
  EtcdServer server;
  const auto etcd = server.create_client();
  const EtcdRevision first_revision = etcd->commit({{}, {{std::string(kLeaderKey), "leader"}}}).value();
  RecordStore store(*etcd, {.revision = first_revision});
  const auto client = HttpClient::create(server.get_loop(), server.get_url()).value();
  const auto is_readable = [&](EtcdRevision revision) {
    const std::string body = fmt::format(R"({{"key":"AA==","revision":{}}})", revision);
    return client->send_blocking({"POST", "/v3/kv/range", body}, 10s).value().status == 200;
  };
  for (uint32_t shard_count = 1; shard_count <= 3; ++shard_count) {
    ASSERT_TRUE(store.commit(make_decision(shard_count)));
    ASSERT_TRUE(store.compact_history());
  }
  EXPECT_FALSE(is_readable(first_revision + 1));
  EXPECT_TRUE(is_readable(first_revision + 2));
  EXPECT_EQ(store.load_records().value().at(0).cluster().shard_count(), 3);
}

TEST(RecordStoreTest, first_compaction_discards_history_of_earlier_tenures) {
  EtcdServer server;
  const auto etcd = server.create_client();
  const EtcdRevision revision = etcd->commit({{}, {{std::string(kLeaderKey), "leader"}}}).value();
  ASSERT_TRUE(RecordStore(*etcd, {.revision = revision + 1000}).compact_history());
  const auto client = HttpClient::create(server.get_loop(), server.get_url()).value();
  const std::string body = fmt::format(R"({{"key":"AA==","revision":{}}})", revision - 1);
  EXPECT_THAT(client->send_blocking({"POST", "/v3/kv/range", body}, 10s).value().body,
              testing::HasSubstr("compacted"));
}

TEST(RecordFormatTest, refuses_other_version_and_misplaced_record) {
  proto::StoredRecord record = make_decision(1).written.front();
  EXPECT_TRUE(parse_record({make_record_key(record), serialize_record(record)}));
  EXPECT_FALSE(parse_record({"/driftless/state/nodes/a", serialize_record(record)}));
  record.set_format_version(5);
  EXPECT_THAT(parse_record({make_record_key(record), record.SerializeAsString()}).error().message,
              testing::HasSubstr("format_version 5"));
}

}  // namespace
}  // namespace driftless
