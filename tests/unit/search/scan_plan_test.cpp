#include "search/scan_plan.h"

#include <gtest/gtest.h>

#include "unit/search/grouped_routes.h"

namespace driftless {
namespace {

ScanPlan plan_search(uint32_t group_count, bool prefers_fetch, SearchRequest request = {}) {
  const auto job = std::make_shared<SearchJob>(
      SearchJob{.request = std::make_shared<SearchRequest>(std::move(request)),
                .routes = std::make_shared<RouteTable>(make_grouped_routes(group_count))});
  return plan_scan({}, job, ReplicaChoice::kFewestNodes, prefers_fetch);
}

TEST(ScanPlan, asks_for_texts_that_may_lose_the_merge_unless_a_fetch_is_preferred) {
  EXPECT_GT(plan_search(4, false).text_count, 0);
  EXPECT_EQ(plan_search(4, true).text_count, 0);
  EXPECT_EQ(plan_search(1, true).text_count, 10);
}

TEST(ScanPlan, asks_a_peer_with_fewer_shards_for_fewer_hits_unless_collapsed_or_repeated) {
  const ScanPlan plan = plan_search(4, false);
  EXPECT_EQ(plan_peer_scan(plan, 1).k, 10);
  EXPECT_LT(plan_peer_scan(plan, 1.0 / 12).k, plan_peer_scan(plan, 1.0 / 4).k);
  EXPECT_EQ(plan_peer_scan(plan_repeated_scan({}, plan).value(), 1.0 / 12).k, 10);
  EXPECT_EQ(plan_peer_scan(plan_search(4, false, {.collapse = true}), 1.0 / 12).k, 10);
}

}  // namespace
}  // namespace driftless
