#include "search/scan_plan.h"

#include <gtest/gtest.h>

#include "unit/search/grouped_routes.h"

namespace driftless {
namespace {

SearchJob make_job(SearchRequest request = {}) {
  return {.request = std::make_shared<SearchRequest>(std::move(request))};
}

ScanLimits plan_node_scan(const ScanLimits& limits, double share, size_t query_count = 1) {
  std::vector plans(query_count, ScanPlan{.limits = limits});
  plan_call(plans, share);
  return plans.front().limits;
}

TEST(ScanPlan, asks_for_texts_that_may_lose_the_merge_only_while_a_fetch_would_cost_more) {
  ScanLimits limits = plan_scan(make_job());
  EXPECT_EQ(plan_node_scan(limits, 1, 256).text_count, 10);
  EXPECT_EQ(plan_node_scan(limits, 1.0 / 67, 10).text_count, 3);
  EXPECT_EQ(plan_node_scan(limits, 1.0 / 67, 200).text_count, 0);
  limits.threshold = HitPosition();
  EXPECT_EQ(plan_node_scan(limits, 1.0 / 67, 200).text_count, 3);
}

TEST(ScanPlan, searches_for_many_hits_need_no_fetch_in_the_batch_after_a_stall) {
  EXPECT_EQ(plan_node_scan(plan_scan(make_job({.k = 100})), 1.0 / 32, 40).text_count, 11);
}

TEST(ScanPlan, searches_for_many_hits_cost_the_others_of_their_batch_no_fetch) {
  std::vector plans(80, ScanPlan{.limits = plan_scan(make_job({.k = 100}))});
  plans.front().limits = plan_scan(make_job());
  plan_call(plans, 1.0 / 32);
  EXPECT_EQ(plans.front().limits.text_count, 3);
  EXPECT_EQ(plans.back().limits.text_count, 0);
}

TEST(ScanPlan, asks_a_node_with_fewer_shards_for_fewer_documents_unless_collapsed_or_repeated) {
  const ScanLimits limits = plan_scan(make_job());
  EXPECT_EQ(plan_node_scan(limits, 1).max_document_count, 0);
  EXPECT_EQ(plan_node_scan(limits, 1.0 / 67).max_document_count, 4);
  EXPECT_EQ(plan_node_scan(limits, 1.0 / 67).k, 10);
  EXPECT_EQ(plan_node_scan(plan_repeated_scan(make_job(), limits, {}).value(), 1.0 / 12).max_document_count,
            0);
  EXPECT_EQ(plan_node_scan(plan_scan(make_job({.collapse = true})), 1.0 / 12).max_document_count, 0);
}

TEST(ScanPlan, takes_a_later_document_of_the_sample_for_more_hits_or_fewer_searchable_shards) {
  RouteTable routes = make_grouped_routes(30);
  EXPECT_EQ(choose_sample_rank(1, 0.02, routes), 1);
  EXPECT_EQ(choose_sample_rank(10, 0.005, routes), 2);
  EXPECT_EQ(choose_sample_rank(10, 0.02, routes), 3);
  EXPECT_EQ(choose_sample_rank(100, 0.02, routes), 8);
  routes.searchable_shard_count /= 2;
  EXPECT_EQ(choose_sample_rank(10, 0.02, routes), 4);
}

TEST(ScanPlan, sampled_documents_of_other_peers_displace_the_texts_of_a_reply) {
  SearchJob job = make_job();
  job.guessed_max_distance = 100;
  job.sampled_distances = {15, 35};
  job.sample_share = 0.02;
  std::vector plans{ScanPlan{std::make_shared<SearchJob>(job), plan_scan(job)}};
  plan_call(plans, 1.0 / 32);
  const auto count_documents = [&](std::initializer_list<uint32_t> distances) {
    std::vector<SearchHit> hits;
    for (const uint32_t distance : distances) {
      hits.push_back({.id = std::to_string(distance), .distance = distance});
    }
    return count_documents_with_text(hits, plans.front().limits);
  };
  EXPECT_EQ(count_documents({1, 2, 3, 4, 5}), 4);
  EXPECT_EQ(count_documents({10, 20, 30, 31}), 3);
  EXPECT_EQ(count_documents({40, 50, 60, 70}), 2);
  EXPECT_EQ(count_documents({15, 20, 30, 31}), 4);
}

TEST(ScanPlan, ends_a_reply_with_the_first_hit_of_its_last_document) {
  QueryReply reply;
  for (const char* id : {"a#3", "a#0", "a", "b#1", "a#1", "c#0", "a#2"}) {
    reply.hits.push_back({.id = id, .distance = static_cast<uint32_t>(reply.hits.size())});
  }
  EXPECT_EQ(count_hits_with_text(reply.hits, 0), 0);
  EXPECT_EQ(count_hits_with_text(reply.hits, 1), 2);
  EXPECT_EQ(count_hits_with_text(reply.hits, 3), 5);
  limit_reply_documents(reply, 5);
  EXPECT_EQ(reply.hits.size(), 7);
  EXPECT_FALSE(reply.threshold);
  limit_reply_documents(reply, 4);
  EXPECT_EQ(reply.hits.size(), 6);
  EXPECT_EQ(reply.threshold, (HitPosition{5, "c#0"}));
}

}  // namespace
}  // namespace driftless
