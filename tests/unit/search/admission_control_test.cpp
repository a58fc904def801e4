#include "search/admission_control.h"

#include <gtest/gtest.h>

#include <deque>

#include "search/batch_admission.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

// A first-in, first-out server on a simulated clock, with a step of one millisecond.
class AdmissionControlTest : public testing::Test {
 protected:
  struct Totals {
    size_t completed_count = 0;
    size_t refused_count = 0;
    Duration max_latency{};
  };

  Totals simulate(size_t duration_ms, size_t arrivals_per_ms, size_t completions_per_ms) {
    Totals totals;
    for (size_t step = 0; step < duration_ms; ++step) {
      now += milliseconds(1);
      for (size_t count = 0; count < completions_per_ms && !queue.empty() &&
                             now - queue.front() >= min_latency + external_delay;
           ++count, queue.pop_front()) {
        control.release(now, now - queue.front(), is_queue_external ? now - queue.front() : external_delay);
        totals.max_latency = std::max(totals.max_latency, now - queue.front());
        ++totals.completed_count;
      }
      for (size_t count = 0; count < arrivals_per_ms; ++count) {
        if (control.acquire(1)) {
          queue.push_back(now);
        } else {
          ++totals.refused_count;
        }
      }
    }
    return totals;
  }

  AdmissionControl control{{}};
  Duration min_latency{};
  Duration external_delay{};
  bool is_queue_external = false;
  TimePoint now = Clock::now();
  std::deque<TimePoint> queue;
};

TEST_F(AdmissionControlTest, keeps_throughput_and_bounds_latency_at_twice_the_capacity) {
  simulate(2000, 20, 10);
  const Totals overload = simulate(5000, 20, 10);
  EXPECT_EQ(overload.completed_count, 50000);
  EXPECT_LE(overload.max_latency, milliseconds(60));

  simulate(500, 8, 10);
  const Totals recovery = simulate(5000, 8, 10);
  EXPECT_EQ(recovery.refused_count, 0);
  EXPECT_LE(recovery.max_latency, milliseconds(1));
}

TEST_F(AdmissionControlTest, cuts_the_queue_early_in_an_overload) {
  simulate(1000, 6, 10);
  EXPECT_LE(simulate(400, 20, 10).max_latency, milliseconds(170));
  EXPECT_LE(simulate(400, 20, 10).max_latency, milliseconds(60));
}

TEST_F(AdmissionControlTest, refuses_nothing_after_a_short_stall) {
  simulate(1000, 6, 10);
  EXPECT_EQ(simulate(200, 6, 0).refused_count, 0);
  EXPECT_EQ(simulate(2000, 6, 10).refused_count, 0);
}

TEST_F(AdmissionControlTest, refuses_nothing_in_a_cluster_that_is_slow_without_a_queue) {
  simulate(65, 6, 0);
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(simulate(50, 7, 6).refused_count + simulate(50, 5, 6).refused_count, 0);
  }
}

TEST_F(AdmissionControlTest, stops_refusing_after_an_overload_behind_a_slow_network) {
  min_latency = milliseconds(55);
  simulate(3000, 8, 10);
  EXPECT_GT(simulate(1000, 8, 4).refused_count, 0);
  simulate(1500, 8, 10);
  EXPECT_EQ(simulate(2000, 8, 10).refused_count, 0);
}

TEST_F(AdmissionControlTest, cuts_a_queue_that_the_nodes_hold_steady_by_refusing) {
  simulate(200, 10, 0);
  for (int step = 0; step < 500; ++step) {
    const Totals totals = simulate(1, 20, 10);
    for (size_t count = 10 + totals.refused_count; count < 20; ++count, queue.pop_back()) {
      control.release(now, std::nullopt);
    }
  }
  EXPECT_LE(simulate(100, 10, 10).max_latency, milliseconds(60));
}

TEST_F(AdmissionControlTest, refuses_nothing_after_a_slow_episode_behind_a_slow_network) {
  min_latency = milliseconds(90);
  for (int step = 0; step < 2500; ++step) {
    simulate(1, 1, 10);
    simulate(1, 0, 10);
  }
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(simulate(100, 6, 4).refused_count + simulate(400, 6, 10).refused_count, 0);
  }
}

TEST_F(AdmissionControlTest, does_not_mistake_a_slowly_growing_queue_for_the_base_latency) {
  for (int round = 0; round < 400; ++round) {
    simulate(1, 12, 10);
    simulate(49, 10, 10);
  }
  simulate(1000, 20, 10);
  EXPECT_LE(simulate(1000, 20, 10).max_latency, milliseconds(40));
}

TEST_F(AdmissionControlTest, cuts_a_long_queue_that_does_not_grow) {
  simulate(1000, 6, 10);
  simulate(60, 20, 10);
  EXPECT_EQ(simulate(400, 10, 10).refused_count, 0);
  simulate(1000, 10, 10);
  EXPECT_LE(simulate(1000, 10, 10).max_latency, milliseconds(52));
}

TEST_F(AdmissionControlTest, adopts_a_network_that_has_become_slow) {
  simulate(1000, 6, 10);
  min_latency = milliseconds(120);
  simulate(15000, 6, 10);
  EXPECT_EQ(simulate(2000, 6, 10).refused_count, 0);
}

TEST_F(AdmissionControlTest, refuses_nothing_while_the_hosts_delay_messages) {
  min_latency = milliseconds(5);
  for (const int delay_ms : {5, 90, 10, 60, 180, 20, 120}) {
    external_delay = milliseconds(delay_ms);
    EXPECT_EQ(simulate(1500, 6, 100).refused_count, 0) << delay_ms;
  }
}

TEST_F(AdmissionControlTest, cuts_the_queue_of_the_nodes_behind_slow_hosts) {
  simulate(1000, 6, 10);
  external_delay = milliseconds(80);
  simulate(2000, 20, 10);
  const Totals overload = simulate(2000, 20, 10);
  EXPECT_GE(overload.completed_count, 19000);
  EXPECT_LE(overload.max_latency, external_delay + milliseconds(60));
}

TEST_F(AdmissionControlTest, bounds_a_queue_outside_the_nodes_and_the_gateway) {
  is_queue_external = true;
  simulate(1000, 6, 10);
  simulate(2000, 20, 10);
  const Totals overload = simulate(2000, 20, 10);
  EXPECT_EQ(overload.completed_count, 20000);
  EXPECT_LE(overload.max_latency, milliseconds(300));
}

TEST_F(AdmissionControlTest, bounds_the_queue_of_a_stopped_server) {
  simulate(2000, 10, 0);
  EXPECT_EQ(queue.size(), AdmissionControl::kMaxLimit);
}

// A server with a capacity of 10 searches per millisecond gets twice as many.
TEST(BatchAdmission, keeps_a_server_busy_with_a_short_queue_and_refuses_only_at_the_deadline) {
  BatchAdmission admission({});
  std::deque<TimePoint> running;
  size_t completed_count = 0;
  size_t refused_count = 0;
  Duration max_latency{};
  TimePoint now = Clock::now();
  for (int step = 0; step < 3000; ++step) {
    now += milliseconds(1);
    for (int count = 0; count < 10 && !running.empty() && now - running.front() >= milliseconds(15);
         ++count) {
      max_latency = std::max(max_latency, now - running.front());
      admission.release(now, now - running.front());
      running.pop_front();
      completed_count += step >= 2000 ? 1 : 0;
    }
    for (int count = 0; count < 20; ++count) {
      admission.add_waiter(now + milliseconds(40), {}, [&, arrival_time = now](const Status& status) {
        if (status) {
          running.push_back(now);
        } else {
          EXPECT_EQ(now - arrival_time, milliseconds(40));
          ++refused_count;
        }
      });
    }
    std::vector<BatchAdmission::Decision> decisions;
    admission.expire_waiters(now, decisions);
    admission.admit_waiters(1, decisions);
    for (BatchAdmission::Decision& decision : decisions) {
      decision.waiter(decision.status);
    }
  }
  EXPECT_EQ(completed_count, 10000);
  EXPECT_GT(refused_count, 25000);
  EXPECT_LE(max_latency, milliseconds(40));
}

TEST(BatchAdmission, refuses_expired_and_cancelled_waiters_anywhere_in_the_queue) {
  BatchAdmission admission({});
  const TimePoint start_time = Clock::now();
  std::stop_source cancellation;
  std::vector<int> refused_indexes;
  for (int index = 0; const int timeout_ms : {10, 1000, 10, 1000, 1000}) {
    admission.add_waiter(start_time + milliseconds(timeout_ms),
                         index == 3 ? cancellation.get_token() : std::stop_token(),
                         [&, index](const Status&) { refused_indexes.push_back(index); });
    ++index;
  }
  const auto expire_waiters = [&](int elapsed_ms) {
    std::vector<BatchAdmission::Decision> decisions;
    admission.expire_waiters(start_time + milliseconds(elapsed_ms), decisions);
    for (BatchAdmission::Decision& decision : decisions) {
      decision.waiter(decision.status);
    }
    return std::exchange(refused_indexes, {});
  };
  EXPECT_EQ(expire_waiters(10), (std::vector{0, 2}));
  cancellation.request_stop();
  EXPECT_EQ(expire_waiters(110), std::vector{3});
  EXPECT_EQ(expire_waiters(1000), (std::vector{1, 4}));
  EXPECT_FALSE(admission.has_waiters());
}

TEST(BatchAdmission, starts_waiting_searches_together) {
  BatchAdmission admission({});
  const auto add_and_admit = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) {
      admission.add_waiter(TimePoint::max(), {}, [](const Status&) {});
    }
    std::vector<BatchAdmission::Decision> decisions;
    admission.admit_waiters(1, decisions);
    return decisions.size();
  };
  EXPECT_EQ(add_and_admit(1), 1);
  EXPECT_EQ(add_and_admit(62), 62);
  EXPECT_EQ(add_and_admit(1), 1);
  EXPECT_EQ(add_and_admit(100), 0);
  for (int count = 1; count <= 22; ++count) {
    admission.release({}, std::nullopt);
    EXPECT_EQ(add_and_admit(0), count == 22 ? 22 : 0);
  }
}

}  // namespace
}  // namespace driftless
