#include "repair/load_monitor.h"

#include <gtest/gtest.h>

#include "unit/drift/test_process.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

TEST(LatencyWindow, ignores_rare_outliers_and_forgets_old_samples) {
  LatencyWindow window;
  const TimePoint start_time = TimePoint() + 1h;
  const auto add_samples = [&](int count, Duration latency, TimePoint now) {
    for (int index = 0; index < count; ++index) {
      window.add_sample(now, latency);
    }
    return window.compute_latency_ratio(now);
  };
  const std::optional<double> quick_ratio = add_samples(500, 1ms, start_time);
  EXPECT_EQ(add_samples(3, 1s, start_time), quick_ratio);
  EXPECT_GT(add_samples(100, 1s, start_time), 1);
  EXPECT_EQ(add_samples(100, 1ms, start_time + 1s), quick_ratio);
  EXPECT_EQ(window.compute_latency_ratio(start_time + 1min), std::nullopt);
}

TEST(LoadMonitor, throttles_an_idle_node_while_its_peer_is_slow) {
  EventLoop loop("test");
  RpcServer peer(loop);
  std::atomic<double> peer_latency_ratio = 3;
  peer.register_method<proto::LoadRequest, proto::LoadResponse>(
      [&](const proto::LoadRequest&, Responder<proto::LoadResponse> respond) {
        proto::LoadResponse response;
        response.set_latency_ratio(peer_latency_ratio);
        respond(response);
      });
  const std::string address = peer.listen("127.0.0.1:0").value();
  RpcClient client(loop);
  ScanEngine engine({});
  BackgroundBudget budget({.core_count = 1});
  const LoadMonitor monitor(loop, client, engine, budget, [&] { return HostedReplicas{0, {address}}; });
  const auto wait_for_cores = [&](double expected_cores) {
    return wait_until([&] {
      budget.charge(50ms);
      return budget.get_cores() == expected_cores;
    });
  };
  EXPECT_TRUE(wait_for_cores(2.0 / 3));
  peer_latency_ratio = 0;
  EXPECT_TRUE(wait_for_cores(1));
  loop.stop();
}

}  // namespace
}  // namespace driftless
