#include "search/sample/sample_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace driftless {
namespace {

using namespace std::chrono_literals;

double sum_shares(const std::vector<SampleSource>& sources) {
  return std::transform_reduce(sources.begin(), sources.end(), 0.0, std::plus(),
                               std::mem_fn(&SampleSource::get_share));
}

TEST(SamplePlan, samples_only_a_wide_and_large_cluster_unless_a_share_is_set) {
  EXPECT_EQ(choose_sample_share({}, 7), 0);
  EXPECT_EQ(choose_sample_share({}, 32), 0.02);
  EXPECT_EQ(choose_sample_share({.share = 0}, 32), 0);
  EXPECT_EQ(choose_sample_share({.share = 0.1}, 1), 0.1);
  EXPECT_FALSE(is_sample_profitable({}, 5e5));
  EXPECT_TRUE(is_sample_profitable({}, 2e6));
  EXPECT_TRUE(is_sample_profitable({.share = 0.1}, 10));
}

TEST(SamplePlan, takes_whole_shards_that_differ_between_gateways) {
  const std::vector<SampleSource> sources = select_sample_sources(ShardMap(400), "gateway-0", 0.02);
  ASSERT_EQ(sources.size(), 8);
  EXPECT_EQ(std::ranges::count(sources, 1.0, &SampleSource::fraction), 8);
  EXPECT_NE(sources.front().shard, select_sample_sources(ShardMap(400), "gateway-1", 0.02).front().shard);
  EXPECT_EQ(select_sample_sources(ShardMap(4000), "gateway-0", 0.02).size(), 16);
  EXPECT_TRUE(select_sample_sources(ShardMap(400), "gateway-0", 0).empty());
}

TEST(SamplePlan, sources_hold_their_share_of_the_documents_also_after_splits) {
  const ShardMap shard_map = ShardMap(3).with_split_counts({4, 4, 4});
  for (const char* gateway_name : {"a", "b", "c", "d"}) {
    const std::vector<SampleSource> sources = select_sample_sources(shard_map, gateway_name, 0.4);
    EXPECT_NEAR(sum_shares(sources), 0.4, 1e-6);
    const auto is_sampled = [&](const std::string& id) {
      const auto source = std::ranges::find(sources, shard_map.find_passage_shard(id), &SampleSource::shard);
      return source != sources.end() && is_passage_sampled(id, source->fraction);
    };
    size_t sampled_count = 0;
    for (size_t document = 0; document < 20'000; ++document) {
      const bool is_first_sampled = is_sampled(fmt::format("{}#0", document));
      ASSERT_EQ(is_sampled(fmt::format("{}#7", document)), is_first_sampled);
      sampled_count += is_first_sampled ? 1 : 0;
    }
    EXPECT_NEAR(sampled_count, 8000, 300);
  }
}

TEST(SamplePlan, reduces_a_source_to_the_available_memory) {
  const SampleSource source{ShardId{0}, 0.0025};
  EXPECT_EQ(fit_sample_source(source, 5'000'000, 2'000'000'000)->fraction, 1);
  EXPECT_NEAR(fit_sample_source(source, 5'000'000, 250'000'000)->fraction, 0.25, 0.01);
  EXPECT_FALSE(fit_sample_source(source, 5'000'000, 10'000'000));
}

TEST(SamplePlan, a_part_outlasts_inserts_but_not_many_deletes_or_edits) {
  const ShardCounts loaded{1500, 1000};
  const auto classify = [&](Version last_version, uint64_t passage_count, Duration age = 1s) {
    return classify_sample_part(loaded, {last_version, passage_count, loaded.time + age});
  };
  EXPECT_EQ(classify(1560, 1050), SampleFreshness::kCurrent);
  EXPECT_EQ(classify(1490, 990), SampleFreshness::kCurrent);  // A replica that lags.
  EXPECT_EQ(classify(1500, 1000, 100h), SampleFreshness::kCurrent);
  EXPECT_EQ(classify(1500, 999, 7h), SampleFreshness::kIncomplete);
  EXPECT_EQ(classify(2500, 2000), SampleFreshness::kIncomplete);
  EXPECT_EQ(classify(1500, 970), SampleFreshness::kMisleading);
  EXPECT_EQ(classify(1530, 1000), SampleFreshness::kMisleading);
}

TEST(BulkWriteDetector, is_quiet_under_ordinary_writes_but_not_during_a_load_or_a_large_delete) {
  BulkWriteDetector detector;
  ShardCounts counts{5'000'000, 5'000'000};
  const auto is_quiet_after = [&](int64_t write_count, int64_t added_count) {
    for (int poll = 0; poll < 3; ++poll) {
      counts = {counts.last_version + write_count, counts.passage_count + added_count, counts.time + 2s};
      detector.record_counts(counts);
    }
    return detector.is_quiet();
  };
  EXPECT_FALSE(detector.is_quiet());
  EXPECT_TRUE(is_quiet_after(20, 10));
  EXPECT_FALSE(is_quiet_after(8000, 8000));
  EXPECT_TRUE(is_quiet_after(0, 0));
  EXPECT_FALSE(is_quiet_after(0, -8000));
}

TEST(SamplePlanTest, default_limit_follows_the_memory_that_other_processes_leave) {
  constexpr size_t kGib = size_t{1} << 30;
  const SampleOptions defaults;
  // A dedicated machine, before the load and at the peak of the last part.
  EXPECT_EQ(compute_sample_limit(defaults, {24 * kGib, 22 * kGib, 0}), 6 * kGib);
  EXPECT_EQ(compute_sample_limit(defaults, {24 * kGib, 18 * kGib, 4 * kGib}), 6 * kGib);
  EXPECT_FALSE(is_memory_scarce(defaults, {24 * kGib, 12 * kGib, 6 * kGib}));
  // Beside a node of 21 GiB, and after that has grown.
  EXPECT_EQ(compute_sample_limit(defaults, {24 * kGib, 3 * kGib, 0}), kGib);
  EXPECT_TRUE(is_memory_scarce(defaults, {24 * kGib, kGib / 2, kGib}));

  const SampleOptions fixed{.max_size_bytes = 16 * kGib};
  EXPECT_EQ(compute_sample_limit(fixed, {24 * kGib, 22 * kGib, 0}), 16 * kGib);
  EXPECT_FALSE(is_memory_scarce(fixed, {24 * kGib, 6 * kGib, 16 * kGib}));
}

}  // namespace
}  // namespace driftless
