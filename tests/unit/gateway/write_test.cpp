#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "unit/gateway/fake_cluster.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr const char* kTarget = "/v1/passages/a";
constexpr const char* kBody = R"({"text":"governing law","metadata":{"matter":"open"}})";

class WriteTest : public testing::Test {
 protected:
  void wait_until_applied(Version version) {
    const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
    while (cluster.copy_state().last_version < version && Clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  // The primary of the only shard is node 0.
  FakeCluster cluster{1, 3};
};

TEST_F(WriteTest, puts_gets_and_deletes_a_percent_encoded_id) {
  const std::string id = "a/b ?\"%é";
  const std::string target = "/v1/passages/" + encode_percent(id);
  EXPECT_EQ(cluster.send("PUT", target, kBody).body, (json::value{{"id", id}, {"version", 1}}));
  const JsonResponse passage = cluster.send("GET", target);
  EXPECT_EQ(passage.body.at("id"), id.c_str());
  EXPECT_EQ(passage.body.at("text"), "governing law");
  EXPECT_EQ(passage.body.at("metadata"), json::parse(R"({"matter":"open"})"));
  EXPECT_EQ(passage.body.at("shard"), 0);
  EXPECT_EQ(cluster.send("DELETE", target).body.at("version"), 2);
  EXPECT_EQ(cluster.send("GET", target).status, 404);
}

TEST_F(WriteTest, refuses_bad_requests_without_applying_them) {
  EXPECT_EQ(cluster.send("PUT", kTarget, R"({"text":" "})").status, 400);
  EXPECT_EQ(cluster.send("PUT", "/v1/passages/", kBody).status, 400);
  EXPECT_EQ(cluster.send("PUT", "/v1/passages/%ff", kBody).status, 400);
  EXPECT_EQ(cluster.send("PUT", "/v1/passages/" + std::string(513, 'a'), kBody).status / 100, 4);
  EXPECT_EQ(cluster.send("POST", kTarget, kBody).status, 405);
  EXPECT_EQ(cluster.send("GET", "/v2").status, 404);
  EXPECT_EQ(cluster.copy_state().last_version, 0);
}

TEST_F(WriteTest, applies_a_repeated_idempotency_key_once) {
  const HttpHeaders headers{{"Idempotency-Key", "first"}};
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody, headers).body.at("version"), 1);
  EXPECT_EQ(cluster.send("DELETE", kTarget).body.at("version"), 2);
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody, headers).body.at("version"), 1);
  EXPECT_EQ(cluster.send("GET", kTarget).status, 404);
  // A reused key must not acknowledge a different write without applying it.
  EXPECT_EQ(cluster.send("PUT", kTarget, R"({"text":"other"})", headers).body.at("version"), 3);
}

TEST_F(WriteTest, applies_a_write_once_across_a_failover) {
  cluster.update([](ClusterState& state) { state.behaviors[0].loses_write_replies = true; });
  const std::jthread failover([&] {
    wait_until_applied(1);
    cluster.update([](ClusterState& state) { state.primary_offset = 1; });
  });
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody).body.at("version"), 1);
  EXPECT_EQ(cluster.copy_state().last_version, 1);
}

TEST_F(WriteTest, names_the_cause_although_the_last_attempt_gets_no_reply) {
  for (const std::string method : {"PUT", "GET"}) {
    cluster.update([](ClusterState& state) {
      std::ranges::fill(state.behaviors,
                        NodeBehavior{.error = ErrorCode::kUnavailable, .pauses_after_error = true});
    });
    EXPECT_THAT(json::serialize(cluster.send(method, kTarget, method == "PUT" ? kBody : "").body),
                testing::HasSubstr("injected error"));
  }
}

TEST_F(WriteTest, leaves_a_paused_primary_for_its_successor) {
  cluster.update([](ClusterState& state) {
    state.behaviors[0].is_paused = true;
    state.primary_offset = 2;
  });
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody).status, 200);
  EXPECT_EQ(cluster.send("GET", kTarget).status, 200);
}

TEST_F(WriteTest, finds_the_previous_primary_but_avoids_a_lost_one) {
  cluster.update([](ClusterState& state) {
    state.dead_nodes = {0};
    state.behaviors[0].error = ErrorCode::kNotPrimary;
    state.lost_nodes = {1};
    state.behaviors[1] = {.loses_write_replies = true, .keeps_primary_role = true};
    state.behaviors[2].keeps_primary_role = true;
  });
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody).status, 200);
}

TEST_F(WriteTest, finds_the_previous_primary_beside_a_paused_replica) {
  cluster.update([](ClusterState& state) {
    state.dead_nodes = {0};
    state.behaviors[0].error = ErrorCode::kNotPrimary;
    state.behaviors[1].is_paused = true;
    state.behaviors[2].keeps_primary_role = true;
  });
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody).status, 200);
}

TEST_F(WriteTest, reports_4xx_only_if_no_attempt_may_have_been_applied) {
  cluster.update([](ClusterState& state) { state.behaviors[0].error = ErrorCode::kOverloaded; });
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody).status, 429);

  cluster.update([](ClusterState& state) { state.behaviors[0] = {.loses_write_replies = true}; });
  const std::jthread refusal([&] {
    wait_until_applied(1);
    cluster.update([](ClusterState& state) { state.behaviors[0].error = ErrorCode::kInvalidArgument; });
  });
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody).status, 503);
}

TEST_F(WriteTest, hides_and_protects_passages_outside_the_mandatory_filter) {
  const HttpHeaders restricted{{"Test-Filter", R"({"matter":"open"})"}};
  const std::string walled_body = R"({"text":"secret","metadata":{"matter":"walled"}})";
  ASSERT_EQ(cluster.send("PUT", kTarget, walled_body).status, 200);
  EXPECT_EQ(cluster.send("GET", kTarget, "", restricted).status, 404);
  EXPECT_EQ(cluster.send("PUT", kTarget, kBody, restricted).status, 403);
  EXPECT_EQ(cluster.send("DELETE", kTarget, "", restricted).status, 403);
  EXPECT_EQ(cluster.send("PUT", "/v1/passages/b", walled_body, restricted).status, 403);
  EXPECT_EQ(cluster.send("PUT", "/v1/passages/b", kBody, restricted).status, 200);
  EXPECT_EQ(cluster.send("GET", "/metrics", "", restricted).status, 403);

  const JsonResponse bulk = cluster.send(
      "POST", "/v1/bulk", "{\"id\":\"a\",\"delete\":true}\n{\"id\":\"c\",\"text\":\"x\"}", restricted);
  EXPECT_EQ(bulk.body.at("acknowledged"), 0);
  EXPECT_EQ(bulk.body.at("errors").at(0).at("status"), 403);
  EXPECT_EQ(bulk.body.at("errors").at(1).at("status"), 403);
  EXPECT_EQ(cluster.send("GET", kTarget).body.at("text"), "secret");
}

TEST_F(WriteTest, bulk_reports_bad_lines_by_number_and_applies_the_others) {
  const JsonResponse response =
      cluster.send("POST", "/v1/bulk",
                   "\xEF\xBB\xBF{\"id\":1,\"text\":\"x\"}\r\n\r\nbroken\r\n{\"id\":\"b\",\"text\":\"y\"}");
  EXPECT_EQ(response.body.at("acknowledged"), 2);
  ASSERT_EQ(response.body.at("errors").as_array().size(), 1);
  EXPECT_EQ(response.body.at("errors").at(0).at("line"), 3);
  EXPECT_EQ(response.body.at("errors").at(0).at("status"), 400);
  EXPECT_EQ(cluster.send("POST", "/v1/bulk", "").body, json::parse(R"({"acknowledged":0,"errors":[]})"));
}

TEST_F(WriteTest, bulk_applies_lines_in_order_and_once_across_batches) {
  std::string lines;
  for (size_t index = 1; index <= 3500; ++index) {
    lines += fmt::format("{{\"id\":\"a\",\"text\":\"revision {}\"}}\n", index);
  }
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_EQ(cluster.send("POST", "/v1/bulk", lines, {{"Idempotency-Key", "load"}}).body.at("acknowledged"),
              3500);
    const JsonResponse passage = cluster.send("GET", kTarget);
    EXPECT_EQ(passage.body.at("text"), "revision 3500");
    EXPECT_EQ(passage.body.at("version"), 3500);
  }
}

TEST_F(WriteTest, bulk_accounts_for_every_line_of_a_failed_shard) {
  cluster.update([](ClusterState& state) { state.behaviors[0].error = ErrorCode::kTooLarge; });
  const JsonResponse response = cluster.send("POST", "/v1/bulk", generate_passage_lines(2500));
  EXPECT_EQ(response.body.at("acknowledged"), 0);
  EXPECT_EQ(response.body.at("errors").as_array().size(), 2500);
}

TEST_F(WriteTest, sends_a_fault_to_the_named_replicas) {
  EXPECT_EQ(cluster.send("POST", "/v1/faults", R"({"kind":"scale","shard":0,"replica":2})").status, 200);
  EXPECT_THAT(cluster.copy_state().faulted_replicas, testing::ElementsAre(testing::Pair(2, 0)));
  EXPECT_EQ(cluster.send("POST", "/v1/faults", R"({"kind":"scale","shard":0})").status, 200);
  EXPECT_EQ(cluster.copy_state().faulted_replicas.size(), 3);
  for (const char* body :
       {R"({"kind":"scale"})", R"({"kind":"scale","shard":1})", R"({"kind":"x","shard":0})",
        R"({"kind":"scale","shard":0,"replica":3})", R"({"kind":"scale","gateway":"node-0"})",
        R"({"kind":"scale","shard":0,"stored_fraction":2})", "[]"}) {
    EXPECT_EQ(cluster.send("POST", "/v1/faults", body).status, 400) << body;
  }
}

}  // namespace
}  // namespace driftless
