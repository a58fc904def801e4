#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/hash.h"
#include "gateway/api/search_cursor.h"
#include "unit/gateway/fake_cluster.h"

namespace driftless {
namespace {

namespace json = boost::json;
using Hits = std::vector<std::pair<uint32_t, std::string>>;

constexpr const char* kPagedQuery = "notice of breach";
constexpr size_t kPassageCount = 1000;
constexpr uint32_t kPagedShardCount = 30;

// The generated texts have many exact copies, and many permutations with equal codes.
class PagingTest : public testing::Test {
 protected:
  PagingTest() {
    DRIFTLESS_CHECK(cluster.send("POST", "/v1/bulk", generate_passage_lines(kPassageCount)).status == 200);
  }

  // Returns the concatenated hits of up to page_limit pages.
  JsonResponse read_pages(json::object request, size_t page_limit) {
    request["timeout_ms"] = 20000;
    json::array hits;
    for (size_t page = 0; page < page_limit && (page == 0 || !request["cursor"].is_null()); ++page) {
      const JsonResponse response = cluster.search(request);
      EXPECT_EQ(response.body.at("partial"), false) << response.body;
      const json::array& page_hits = response.body.at("hits").as_array();
      hits.insert(hits.end(), page_hits.begin(), page_hits.end());
      request["cursor"] = response.body.at("next_cursor");
    }
    return {200, json::object{{"hits", hits}}};
  }

  void expect_distinct_texts(const JsonResponse& response, size_t expected_count) {
    const ClusterState state = cluster.copy_state();
    std::map<std::string, uint64_t> copy_counts;
    Hits expected;
    for (const auto& hit : cluster.scan_exhaustively(kPagedQuery, SIZE_MAX)) {
      if (++copy_counts[state.passages.at(hit.second).text()] == 1 && expected.size() < expected_count) {
        expected.push_back(hit);
      }
    }
    EXPECT_EQ(list_hits(response), expected);
    for (const json::value& hit : response.body.at("hits").as_array()) {
      EXPECT_EQ(hit.at("copy_count"), copy_counts.at(hit.at("text").as_string().c_str()));
    }
  }

  FakeCluster cluster{kPagedShardCount, kPagedShardCount};
};

TEST_F(PagingTest, pages_concatenate_to_the_exhaustive_order) {
  EXPECT_EQ(list_hits(read_pages({{"query", kPagedQuery}, {"k", 7}}, 20)),
            cluster.scan_exhaustively(kPagedQuery, 140));
  EXPECT_EQ(list_hits(read_pages({{"query", kPagedQuery}, {"k", 300}}, 100)),
            cluster.scan_exhaustively(kPagedQuery, kPassageCount));
}

TEST_F(PagingTest, collapsed_pages_hold_each_text_once_with_all_its_copies) {
  expect_distinct_texts(read_pages({{"query", kPagedQuery}, {"k", 3}, {"collapse", true}}, 30), 90);
  expect_distinct_texts(read_pages({{"query", kPagedQuery}, {"k", 200}, {"collapse", true}}, 100),
                        kPassageCount);
}

TEST_F(PagingTest, collapse_counts_copies_among_many_tied_texts) {
  std::string lines;
  for (size_t index = 0; index < 1200; ++index) {
    lines += fmt::format("{{\"id\":\"tie-{}\",\"text\":\"{}{}\"}}\n", hash_bytes(std::to_string(index)),
                         kPagedQuery, std::string(index % 200, ' '));
  }
  ASSERT_EQ(cluster.send("POST", "/v1/bulk", lines).status, 200);
  expect_distinct_texts(read_pages({{"query", kPagedQuery}, {"k", 2}, {"collapse", true}}, 8), 16);
}

TEST_F(PagingTest, finds_a_top_k_that_lies_on_one_shard) {
  size_t written_count = 0;
  for (size_t index = 0; written_count < 10; ++index) {
    if (const std::string id = fmt::format("skew-{}", index);
        compute_shard(id, kPagedShardCount) == ShardId{5}) {
      cluster.send("PUT", "/v1/passages/" + id, json::serialize(json::object{{"text", kPagedQuery}}));
      ++written_count;
    }
  }
  EXPECT_EQ(list_hits(read_pages({{"query", kPagedQuery}}, 1)), cluster.scan_exhaustively(kPagedQuery, 10));
}

TEST_F(PagingTest, refuses_a_cursor_of_another_search_or_space) {
  const json::value cursor =
      cluster.search({{"query", kPagedQuery}, {"timeout_ms", 20000}}).body.at("next_cursor");
  EXPECT_EQ(cluster.search({{"query", "audit"}, {"cursor", cursor}}).status, 400);
  EXPECT_EQ(cluster.search({{"query", kPagedQuery}, {"collapse", true}, {"cursor", cursor}}).status, 400);
  EXPECT_EQ(cluster.search({{"query", kPagedQuery}, {"cursor", cursor.as_string().subview(0, 20)}}).status,
            400);
  EXPECT_EQ(cluster.search({{"query", kPagedQuery}, {"cursor", 5}}).status, 400);
  const std::string foreign_cursor = format_cursor({.query = kPagedQuery}, SpaceId{1}, {.id = "a"});
  EXPECT_EQ(cluster.search({{"query", kPagedQuery}, {"cursor", foreign_cursor}}).status, 409);
}

}  // namespace
}  // namespace driftless
