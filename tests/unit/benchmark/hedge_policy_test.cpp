#include "benchmark/hedge_policy.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using namespace std::chrono_literals;

class HedgePolicyTest : public testing::Test {
 protected:
  // Returns the search's age at its hedge. Its gateway answers other requests at response_interval.
  std::optional<Duration> run_search(Duration latency, Duration hedge_latency = 0ms,
                                     Duration response_interval = 1h) {
    const TimePoint start_time = now_ += 2h;
    HedgePolicy::Search search = policy_.start_search(start_time, 0);
    while (search.check_time < start_time + latency) {
      const Duration age = search.check_time - start_time;
      policy_.record_response(search.check_time - age % response_interval, 0, /*is_refusal=*/false);
      if (policy_.try_start_hedge(search.check_time, search)) {
        if (age + hedge_latency > latency) {
          policy_.record_lost_hedge(search);
        }
        return age;
      }
    }
    return std::nullopt;
  }

  int count_hedges(int search_count, Duration latency, Duration hedge_latency = 0ms) {
    int hedge_count = 0;
    for (int index = 0; index < search_count; ++index) {
      hedge_count += run_search(latency, hedge_latency) ? 1 : 0;
    }
    return hedge_count;
  }

  HedgePolicy policy_{2};
  TimePoint now_;
};

TEST_F(HedgePolicyTest, hedges_earlier_on_a_silent_gateway_than_on_one_that_answers_others) {
  EXPECT_EQ(count_hedges(10'000, 5ms), 0);
  EXPECT_EQ(run_search(1s), 10ms);
  EXPECT_EQ(run_search(1s, 0ms, /*response_interval=*/3ms), 20ms);
}

TEST_F(HedgePolicyTest, stays_within_its_budget_and_stops_after_a_refusal) {
  EXPECT_NEAR(count_hedges(2000, 1s), 109, 2);
  count_hedges(2000, 1ms);
  policy_.record_response(now_, 1, /*is_refusal=*/true);
  EXPECT_FALSE(run_search(1s));
}

TEST_F(HedgePolicyTest, adapts_to_searches_that_are_slow_on_every_gateway) {
  count_hedges(2000, 300ms, 300ms);
  EXPECT_LE(count_hedges(10'000, 300ms, 300ms), 220);
  EXPECT_TRUE(run_search(1s, 300ms));
}

TEST_F(HedgePolicyTest, lets_a_stalled_client_read_its_sockets_first) {
  HedgePolicy::Search search = policy_.start_search(now_, 0);
  EXPECT_FALSE(policy_.try_start_hedge(now_ + 1s, search));
  EXPECT_GT(search.check_time, now_ + 1s);
  EXPECT_TRUE(policy_.try_start_hedge(search.check_time, search));
}

TEST_F(HedgePolicyTest, at_most_doubles_a_threshold_for_the_lost_hedges_of_one_stall) {
  count_hedges(10'000, 5ms);
  const HedgePolicy::Search search = policy_.start_search(now_, 1);
  for (int count = 0; count < 100; ++count) {
    policy_.record_lost_hedge(search);
  }
  EXPECT_LE(run_search(1s).value(), 20ms);
}

}  // namespace
}  // namespace driftless
