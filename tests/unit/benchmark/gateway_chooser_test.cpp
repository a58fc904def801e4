#include "benchmark/gateway_chooser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Sends 3,000 requests, one each millisecond. Returns the count for each gateway.
std::vector<size_t> count_requests(bool is_round_robin, const std::vector<Duration>& latencies,
                                   std::optional<size_t> failing_index = {}) {
  GatewayChooser chooser(latencies.size(), is_round_robin);
  std::vector<size_t> counts(latencies.size());
  std::multimap<TimePoint, size_t> replies;
  for (TimePoint now; now < TimePoint(3s); now += 1ms) {
    for (; !replies.empty() && replies.begin()->first <= now; replies.erase(replies.begin())) {
      chooser.finish_request(now, replies.begin()->second, replies.begin()->second == failing_index);
    }
    const size_t index = chooser.start_request(now);
    ++counts[index];
    replies.emplace(now + latencies[index], index);
  }
  return counts;
}

TEST(GatewayChooser, divides_requests_evenly_among_equal_gateways) {
  EXPECT_THAT(count_requests(false, {0ms, 0ms, 0ms}), ElementsAre(1000, 1000, 1000));
  EXPECT_THAT(count_requests(false, {20ms, 20ms, 20ms}), ElementsAre(1000, 1000, 1000));
}

TEST(GatewayChooser, avoids_a_slow_or_paused_gateway_unless_it_is_round_robin) {
  EXPECT_LE(count_requests(false, {20ms, 200ms, 20ms})[1], 160);
  EXPECT_LE(count_requests(false, {20ms, 1h, 20ms})[1], 10);
  EXPECT_THAT(count_requests(true, {20ms, 1h, 20ms}), ElementsAre(1000, 1000, 1000));
}

TEST(GatewayChooser, avoids_a_gateway_that_was_slow_until_that_is_long_ago) {
  GatewayChooser chooser(2, /*is_round_robin=*/false);
  const TimePoint now = Clock::now();
  for (int count = 0; count < 100; ++count) {
    chooser.record_latency(now, 0, 100ms);
    chooser.record_latency(now, 1, 10ms);
  }
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(chooser.start_request(now), 1);
  }
  EXPECT_EQ(chooser.start_request(now + 10s), 0);
}

TEST(GatewayChooser, skips_an_excluded_gateway_and_avoids_a_handshake_while_that_is_faster) {
  using enum GatewayChooser::Availability;
  const auto get_availability = [](size_t index) {
    return std::array{kExcluded, kNeedsHandshake, kReady}[index];
  };
  GatewayChooser chooser(3, /*is_round_robin=*/false);
  std::vector<size_t> counts(3);
  for (int count = 0; count < 100; ++count) {
    ++counts[chooser.start_request(TimePoint(), get_availability)];
  }
  EXPECT_THAT(counts, ElementsAre(0, 1, 99));
  EXPECT_EQ(GatewayChooser(3, /*is_round_robin=*/true).start_request(TimePoint(), get_availability), 1);
}

TEST(GatewayChooser, only_probes_a_gateway_that_fails_at_once) {
  EXPECT_THAT(count_requests(false, {20ms, 0ms, 20ms}, 1)[1],
              testing::AllOf(testing::Ge(20), testing::Le(30)));
}

}  // namespace
}  // namespace driftless
