#include "common/concurrency/pacer.h"

#include <gtest/gtest.h>

#include <future>

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr size_t kCoreCount = 4;
constexpr Duration kLongDelay = 30ms;

using Rates = std::array<double, kWorkPriorityCount>;

// Returns the cores that each priority gets in 10 s of simulated time, if those in priorities always have
// steps of 1 ms to run. compute_delay takes the cores that all of them used in the last interval.
Rates simulate_work(PacingBudget& budget, const std::vector<WorkPriority>& priorities,
                    const std::function<Duration(double)>& compute_delay) {
  constexpr int kStepCount = 10'000;
  constexpr int kIntervalStepCount = PacingBudget::kInterval / 1ms;
  Rates rates{};
  double interval_rate = 0;
  for (int step = 1; step <= kStepCount; ++step) {
    for (const WorkPriority priority : priorities) {
      for (size_t thread = 0; thread < kCoreCount; ++thread) {
        if (budget.try_spend_time(priority, 1ms, priority == priorities.front(),
                                  TimePoint(1h) + step * 1ms)) {
          rates[to_underlying(priority)] += 1.0 / kStepCount;
          interval_rate += 1.0 / kIntervalStepCount;
        }
      }
    }
    if (step % kIntervalStepCount == 0) {
      budget.record_delay(compute_delay(std::exchange(interval_rate, 0)));
    }
  }
  return rates;
}

TEST(PacingBudget, limits_nothing_while_searches_do_not_wait) {
  PacingBudget budget(kCoreCount);
  const Rates rates = simulate_work(budget, {WorkPriority::kRepair, WorkPriority::kDeferrable},
                                    [](double /*rate*/) { return 500us; });
  EXPECT_NEAR(rates.front(), kCoreCount, 1e-6);
  EXPECT_NEAR(rates.back(), kCoreCount, 1e-6);
}

TEST(PacingBudget, falls_within_100_ms_and_is_lifted_within_2_s) {
  PacingBudget budget(kCoreCount);
  for (Duration elapsed{}; elapsed < 100ms; elapsed += PacingBudget::kInterval) {
    budget.record_delay(kLongDelay);
  }
  EXPECT_LT(budget.get_rate_in_cores(), 0.1 * kCoreCount);
  for (Duration elapsed{}; elapsed < 2s; elapsed += PacingBudget::kInterval) {
    budget.record_delay({});
  }
  EXPECT_FALSE(budget.is_limited());
}

TEST(PacingBudget, gives_every_priority_its_minimum_under_a_lasting_delay) {
  PacingBudget budget(kCoreCount);
  const Rates rates = simulate_work(
      budget,
      {WorkPriority::kRepair, WorkPriority::kUrgent, WorkPriority::kBulkWrite, WorkPriority::kDeferrable},
      [](double /*rate*/) { return kLongDelay; });
  for (const double rate : rates) {
    EXPECT_GT(rate, 0.045 * kCoreCount);
  }
  EXPECT_GT(rates.front(), 0.49 * kCoreCount);
  EXPECT_LT(rates.back(), 0.06 * kCoreCount);
}

TEST(PacingBudget, converges_to_the_cores_that_searches_leave) {
  for (const double free_core_count : {1.0, 3.0}) {
    PacingBudget budget(kCoreCount);
    const Rates rates = simulate_work(budget, {WorkPriority::kDeferrable},
                                      [&](double rate) { return rate > free_core_count ? kLongDelay : 0ms; });
    EXPECT_GT(rates.back(), 0.8 * free_core_count);
    EXPECT_LT(rates.back(), 1.05 * free_core_count);
  }
}

TEST(PacingBudget, keeps_most_cores_when_the_host_stalls_five_times_a_second) {
  PacingBudget budget(kCoreCount);
  int interval_count = 0;
  const Rates rates = simulate_work(budget, {WorkPriority::kRepair}, [&](double /*rate*/) {
    return ++interval_count % 10 == 0 ? kLongDelay : 0ms;
  });
  EXPECT_GT(rates.front(), 0.9 * kCoreCount);
}

// Leaves deferrable work a debt that takes hours to pay.
void exhaust_budget(Pacer& pacer) {
  pacer.start(kCoreCount);
  pacer.record_delay(kLongDelay);
  pacer.wait_for_budget(WorkPriority::kDeferrable, 24h, TimePoint::max());
  pacer.wait_for_budget(WorkPriority::kDeferrable, 24h, TimePoint::max());
}

std::future<void> start_deferrable_wait(Pacer& pacer) {
  return std::async(std::launch::async,
                    [&] { pacer.wait_for_budget(WorkPriority::kDeferrable, 1ms, Clock::now() + 1h); });
}

TEST(Pacer, pauses_threads_until_the_delay_ends_or_the_node_stops) {
  for (const bool stops : {false, true}) {
    Pacer pacer;
    exhaust_budget(pacer);
    const std::array waits{start_deferrable_wait(pacer), start_deferrable_wait(pacer)};
    EXPECT_EQ(waits[0].wait_for(50ms), std::future_status::timeout);
    pacer.wait_for_budget(WorkPriority::kUrgent, 1ms, TimePoint::max());
    if (stops) {
      pacer.stop();
    }
    while (pacer.is_limited()) {
      pacer.record_delay({});
    }
    for (const std::future<void>& wait : waits) {
      EXPECT_EQ(wait.wait_for(60s), std::future_status::ready);
    }
  }
}

TEST(Pacer, ends_a_pause_at_its_deadline) {
  Pacer pacer;
  exhaust_budget(pacer);
  const TimePoint deadline = Clock::now() + 20ms;
  pacer.wait_for_budget(WorkPriority::kDeferrable, 1ms, deadline);
  EXPECT_GE(Clock::now(), deadline);
}

}  // namespace
}  // namespace driftless
