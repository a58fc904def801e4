#include "search/scan_plan.h"

#include <gtest/gtest.h>

#include <random>

namespace driftless {
namespace {

SearchJob make_job(SearchRequest request = {}) {
  return {.request = std::make_shared<SearchRequest>(std::move(request)), .has_cells = true};
}

TEST(ScanPlan, asks_many_nodes_for_texts_only_within_a_threshold) {
  ScanLimits limits = plan_scan(make_job());
  EXPECT_EQ(plan_node_scan(limits, 1).text_count, 10);
  EXPECT_GT(plan_node_scan(limits, 1.0 / 12).text_count, 0);
  EXPECT_FALSE(needs_probe(make_job(), 1.0 / 12));
  EXPECT_EQ(plan_node_scan(limits, 1.0 / 67).text_count, 0);
  EXPECT_TRUE(needs_probe(make_job(), 1.0 / 67));
  limits.threshold = HitPosition();
  EXPECT_GE(plan_node_scan(limits, 1.0 / 67).text_count, plan_node_scan(limits, 1.0 / 67).k);
}

TEST(ScanPlan, asks_a_node_with_fewer_shards_for_fewer_hits_unless_collapsed_or_repeated) {
  const ScanLimits limits = plan_scan(make_job());
  EXPECT_EQ(plan_node_scan(limits, 1).k, 10);
  EXPECT_LT(plan_node_scan(limits, 1.0 / 12).k, plan_node_scan(limits, 1.0 / 4).k);
  EXPECT_EQ(plan_node_scan(plan_repeated_scan(make_job(), limits, {}).value(), 1.0 / 12).k, 10);
  EXPECT_EQ(plan_node_scan(plan_scan(make_job({.collapse = true})), 1.0 / 12).k, 10);
}

TEST(ScanPlan, a_guessed_threshold_is_rarely_too_tight_and_admits_few_hits) {
  constexpr double kSampleShare = 0.18;
  constexpr size_t kTrialCount = 5000;
  std::mt19937 generator(1);
  for (const uint32_t k : {1, 10, 100}) {
    size_t tight_count = 0;
    size_t admitted_count = 0;
    for (size_t trial = 0; trial < kTrialCount; ++trial) {
      HitList sample;
      for (uint32_t rank = 1; sample.size() < k / 2 + 10; ++rank) {
        if (generator() % 100 < 100 * kSampleShare) {
          sample.push_back({.distance = rank});
        }
      }
      const uint32_t rank = guess_threshold({&sample, 1}, kSampleShare, k).value().distance;
      tight_count += rank < k ? 1 : 0;
      admitted_count += rank;
    }
    EXPECT_LE(tight_count, kTrialCount / 400) << k;
    EXPECT_LE(admitted_count / kTrialCount, 2 * k + 25) << k;
  }
}

}  // namespace
}  // namespace driftless
