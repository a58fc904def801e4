#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "common/hash.h"
#include "unit/gateway/fake_cluster.h"

namespace driftless {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

constexpr uint32_t kShardCount = 12;
constexpr size_t kNodeCount = 6;
constexpr const char* kQuery = "notice of breach";
// Long enough for a loaded machine. No test waits for it.
constexpr int kTimeoutMs = 20000;

bool is_odd_id(const std::string& id) {
  return id.back() % 2 == 1;
}

class SearchTest : public testing::Test {
 protected:
  SearchTest() {
    DRIFTLESS_CHECK(cluster.send("POST", "/v1/bulk", generate_passage_lines(600)).status == 200);
  }

  // Repeats the search, since the choice of replicas varies.
  void expect_full_answers(size_t repetition_count = 20) {
    for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
      const JsonResponse response = cluster.search({{"query", kQuery}, {"timeout_ms", kTimeoutMs}});
      ASSERT_EQ(response.status, 200) << response.body;
      ASSERT_EQ(response.body.at("partial"), false) << response.body;
      ASSERT_EQ(list_hits(response), cluster.scan_exhaustively(kQuery, 10));
    }
  }

  void update_all_nodes(const std::function<void(NodeBehavior&)>& action) {
    cluster.update([&](ClusterState& state) { std::ranges::for_each(state.behaviors, action); });
  }

  FakeCluster cluster{kShardCount, kNodeCount};
};

TEST_F(SearchTest, returns_exact_hits_with_their_text) {
  for (const size_t k : {1, 10, 137, 1000}) {
    const JsonResponse response = cluster.search({{"query", kQuery}, {"k", k}, {"timeout_ms", kTimeoutMs}});
    ASSERT_EQ(list_hits(response), cluster.scan_exhaustively(kQuery, k));
    EXPECT_EQ(response.body.at("shards"), json::parse(R"({"total":12,"searched":12,"excluded":[]})"));
    const json::value& hit = response.body.at("hits").at(0);
    const proto::StoredPassage passage = cluster.copy_state().passages.at(hit.at("id").as_string().c_str());
    EXPECT_EQ(hit.at("text"), passage.text().c_str());
    EXPECT_EQ(hit.at("metadata"), json::parse(passage.metadata()));
    EXPECT_EQ(hit.at("version"), passage.version());
    EXPECT_NEAR(hit.at("score").to_number<double>(), (1e6 - hit.at("distance").to_number<double>()) / 16129,
                1e-9);
  }
}

TEST_F(SearchTest, keeps_concurrent_searches_apart) {
  const std::array queries{"audit", "royalty payment", "venue", "insurance term"};
  std::vector<std::jthread> clients(8);
  for (size_t client = 0; client < clients.size(); ++client) {
    clients[client] = std::jthread([&, client] {
      for (size_t round = 0; round < 10; ++round) {
        const char* query = queries[(client + round) % queries.size()];
        json::object request{{"query", query}, {"k", 1 + client}, {"timeout_ms", kTimeoutMs}};
        if (client % 2 == 1) {
          request["filter"] = {{"parity", 1}};
        }
        EXPECT_EQ(list_hits(cluster.search(request)),
                  cluster.scan_exhaustively(query, 1 + client, client % 2 == 1 ? is_odd_id : nullptr));
      }
    });
  }
}

TEST_F(SearchTest, the_check_of_an_undeclared_field_ends_at_the_timeout_and_is_needless_after_a_hit) {
  const JsonResponse unchecked =
      cluster.search({{"query", kQuery}, {"filter", json::object{{"parity", 2}}}, {"timeout_ms", 3000}});
  EXPECT_EQ(unchecked.status, 503);
  EXPECT_THAT(json::serialize(unchecked.body), HasSubstr("undeclared field"));
  for (const int parity : {1, 2}) {
    EXPECT_EQ(
        cluster
            .search({{"query", kQuery}, {"filter", json::object{{"parity", parity}}}, {"timeout_ms", 3000}})
            .status,
        200);
  }
}

TEST_F(SearchTest, applies_the_mandatory_filter_beside_the_requested_one) {
  const HttpHeaders restricted{{"Test-Filter", R"({"parity":1})"}};
  EXPECT_EQ(list_hits(cluster.search({{"query", kQuery}}, restricted)),
            cluster.scan_exhaustively(kQuery, 10, is_odd_id));
  EXPECT_THAT(
      list_hits(cluster.search({{"query", kQuery}, {"filter", json::object{{"parity", 0}}}}, restricted)),
      testing::IsEmpty());
}

TEST_F(SearchTest, hides_failed_paused_and_drifted_replicas) {
  cluster.update([](ClusterState& state) {
    state.behaviors[0].error = ErrorCode::kUnavailable;
    state.behaviors[1].is_paused = true;
    state.behaviors[3].excluded_shards = {{2, proto::EXCLUSION_DRIFTED}, {3, proto::EXCLUSION_REPAIRING}};
  });
  expect_full_answers();
}

TEST_F(SearchTest, fetches_from_another_replica_when_the_scanning_one_stalls) {
  cluster.update([](ClusterState& state) {
    for (const size_t node : {0, 1, 3, 4}) {
      state.behaviors[node].ignores_fetches = true;
    }
  });
  expect_full_answers();
}

TEST_F(SearchTest, continues_a_fetch_whose_reply_ends_early) {
  update_all_nodes([](NodeBehavior& behavior) { behavior.max_fetched_count = 2; });
  const JsonResponse response = cluster.search({{"query", kQuery}, {"k", 100}, {"timeout_ms", kTimeoutMs}});
  EXPECT_EQ(list_hits(response), cluster.scan_exhaustively(kQuery, 100));
}

TEST_F(SearchTest, rejects_a_collapse_with_too_many_ties) {
  update_all_nodes([](NodeBehavior& behavior) { behavior.has_endless_ties = true; });
  const JsonResponse response =
      cluster.search({{"query", kQuery}, {"collapse", true}, {"timeout_ms", 60000}});
  ASSERT_EQ(response.status, 400) << response.body;
  EXPECT_THAT(response.body.at("error").at("message").as_string().c_str(),
              HasSubstr("65536 or more distinct texts"));
  expect_full_answers(1);
}

TEST_F(SearchTest, rejects_mixed_space_merge) {
  cluster.update([](ClusterState& state) { state.behaviors[2].reports_other_space = true; });
  expect_full_answers();
  update_all_nodes([](NodeBehavior& behavior) { behavior.reports_other_space = true; });
  const JsonResponse response = cluster.search({{"query", kQuery}});
  EXPECT_THAT(list_hits(response), testing::IsEmpty());
  EXPECT_EQ(response.body.at("shards").at("searched"), 0);
}

TEST_F(SearchTest, repeats_a_search_without_a_replica_that_reports_wrong_distances) {
  cluster.update([](ClusterState& state) {
    for (const size_t node : {0, 1, 3, 4}) {
      state.behaviors[node].halves_distances = true;
    }
  });
  expect_full_answers();
  EXPECT_GT(cluster.copy_state().vector_check_count, 0);
}

TEST_F(SearchTest, names_exactly_the_excluded_shards) {
  update_all_nodes([](NodeBehavior& behavior) {
    behavior.excluded_shards = {{2, proto::EXCLUSION_DRIFTED}, {7, proto::EXCLUSION_UNVERIFIED}};
  });
  const JsonResponse response = cluster.search({{"query", kQuery}, {"k", 100}});
  EXPECT_EQ(response.body.at("partial"), true);
  EXPECT_EQ(response.body.at("shards"), json::parse(R"({"total":12,"searched":10,"excluded":[
      {"shard":2,"reason":"drifted"},{"shard":7,"reason":"unverified"}]})"));
  EXPECT_EQ(list_hits(response), cluster.scan_exhaustively(kQuery, 100, [](const std::string& id) {
    return compute_shard(id, kShardCount) != ShardId{2} && compute_shard(id, kShardCount) != ShardId{7};
  }));
  EXPECT_EQ(cluster.search({{"query", kQuery}, {"allow_partial", false}}).status, 503);
}

TEST_F(SearchTest, asks_again_for_a_moving_shard_whose_replicas_have_each_refused_once) {
  cluster.update([](ClusterState& state) { state.are_shards_moving = true; });
  // The gateway learns of the move with its next heartbeat.
  const TimePoint deadline = Clock::now() + std::chrono::seconds(20);
  do {
    ASSERT_TRUE(Clock::now() < deadline);
    update_all_nodes([](NodeBehavior& behavior) {
      behavior.excluded_shards = {{2, proto::EXCLUSION_UNVERIFIED}};
      behavior.refuses_once = true;
    });
  } while (cluster.search({{"query", kQuery}, {"timeout_ms", 20000}}).body.at("partial").as_bool());
}

TEST_F(SearchTest, answers_partially_when_all_replicas_of_a_shard_are_paused) {
  cluster.update([](ClusterState& state) {
    for (const size_t node : {0, 1, 2}) {
      state.behaviors[node].is_paused = true;
    }
  });
  const JsonResponse response = cluster.search({{"query", kQuery}, {"timeout_ms", 2000}});
  ASSERT_EQ(response.status, 200) << response.body;
  EXPECT_EQ(response.body.at("shards").at("excluded"),
            json::parse(R"([{"shard":0,"reason":"unreachable"},{"shard":6,"reason":"unreachable"}])"));
}

TEST_F(SearchTest, waits_for_a_shard_that_cannot_fence_for_a_moment) {
  update_all_nodes([](NodeBehavior& behavior) {
    behavior.excluded_shards = {{4, proto::EXCLUSION_UNREACHABLE}};
  });
  const std::jthread recovery([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    update_all_nodes([](NodeBehavior& behavior) { behavior.excluded_shards.clear(); });
  });
  expect_full_answers(1);
}

TEST_F(SearchTest, refuses_with_429_when_all_nodes_are_overloaded) {
  update_all_nodes([](NodeBehavior& behavior) { behavior.error = ErrorCode::kOverloaded; });
  EXPECT_EQ(cluster.search({{"query", kQuery}}).status, 429);
}

TEST_F(SearchTest, refuses_with_429_when_a_healthy_shard_is_too_slow) {
  update_all_nodes([](NodeBehavior& behavior) {
    behavior.excluded_shards = {{4, proto::EXCLUSION_DELAYED}};
  });
  EXPECT_EQ(cluster.search({{"query", kQuery}, {"timeout_ms", 300}}).status, 429);
  update_all_nodes([](NodeBehavior& behavior) { behavior.is_paused = true; });
  EXPECT_EQ(cluster.search({{"query", kQuery}, {"timeout_ms", 100}}).status, 429);
}

TEST_F(SearchTest, stays_exact_while_its_own_embedder_drifts) {
  for (const char* kind : {"weights", "scale", "tokenizer"}) {
    const json::object fault{{"kind", kind}, {"gateway", "gateway-0"}};
    ASSERT_EQ(cluster.send("POST", "/v1/faults", json::serialize(fault)).status, 200);
    expect_full_answers(3);
  }
}

TEST_F(SearchTest, names_the_field_of_a_bad_request) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"{}", "query is missing"},
      {"[]", "expected an object"},
      {R"({"query":" \n"})", "query is blank"},
      {R"({"query":7})", "query is 7"},
      {R"({"query":"a","k":1001})", "k is 1001: expected an integer from 1 to 1000"},
      {R"({"query":"a","k":0})", "k is 0"},
      {R"({"query":"a","k":"5"})", R"(k is "5")"},
      {R"({"query":"a","timeout_ms":-1})", "timeout_ms is -1"},
      {R"({"query":"a","allow_partial":1})", "allow_partial is 1"},
      {R"({"query":"a","filter":3})", "filter"},
      {R"({"query":"a","filters":{}})", R"(unknown field "filters")"},
      {R"({"query":")" + std::string(65537, 'a') + R"("})", "query has 65537 bytes: the limit is 65536"}};
  for (const auto& [body, expected_message] : cases) {
    const JsonResponse response = cluster.send("POST", "/v1/search", body);
    EXPECT_EQ(response.status / 100, 4) << expected_message;
    EXPECT_THAT(response.body.at("error").at("message").as_string().c_str(), HasSubstr(expected_message));
  }
}

TEST(WideSearchTest, answers_are_exact_when_several_threads_call_the_nodes_and_one_node_is_paused) {
  FakeCluster cluster(24, 24);
  ASSERT_EQ(cluster.send("POST", "/v1/bulk", generate_passage_lines(300)).status, 200);
  cluster.update([](ClusterState& state) { state.behaviors[5].is_paused = true; });
  for (const char* priority : {"interactive", "batch"}) {
    for (const size_t k : {10, 200}) {
      const JsonResponse response =
          cluster.search({{"query", kQuery}, {"k", k}, {"priority", priority}, {"timeout_ms", kTimeoutMs}});
      EXPECT_EQ(list_hits(response), cluster.scan_exhaustively(kQuery, k));
    }
  }
}

}  // namespace
}  // namespace driftless
