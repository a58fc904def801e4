// Measures the latency of a search's messages alone: no embedding, scan, fence or storage.
//
// Each machine runs `fan_out_floor --listen ADDRESS`. A client then sends rounds on a fixed schedule. A round
// calls the relays, each of which calls its share of the leaves, and then calls some random leaves directly,
// as a fetch does. Nothing is hedged.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <random>
#include <span>
#include <thread>

#include "common/elapsed_time.h"
#include "proto/search.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace driftless {
namespace {

constexpr std::chrono::seconds kCallTimeout{5};
constexpr double kWarmUpSeconds = 2;
constexpr size_t kPaddingBytes = 2000;

struct Options {
  std::string listen_address;
  std::vector<std::string> relays;
  std::vector<std::string> leaves;
  size_t fetch_count = 0;
  double rounds_per_s = 200;
  double duration_s = 10;
};

// The receiver calls each of forwarded_addresses before it replies.
struct Call {
  std::string address;
  std::vector<std::string> forwarded_addresses;
};

void call_all(RpcClient& client, std::span<const Call> calls, Callback<void()> on_done) {
  const std::shared_ptr<void> completion(
      nullptr, [on_done = std::make_shared<Callback<void()>>(std::move(on_done))](void*) { (*on_done)(); });
  for (const Call& call : calls) {
    proto::ScanRequest request;
    request.mutable_filters()->Add(call.forwarded_addresses.begin(), call.forwarded_addresses.end());
    request.add_queries()->set_vector(std::string(kPaddingBytes, ' '));
    client.call<proto::ScanResponse>(call.address, request, kCallTimeout,
                                     [completion](const Result<proto::ScanResponse>& response) {
                                       if (!response) {
                                         fmt::print(stderr, "{}\n", response.error().message);
                                       }
                                     });
  }
}

std::vector<Call> make_direct_calls(const auto& addresses) {
  std::vector<Call> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back({address});
  }
  return calls;
}

void serve_calls(EventLoop& loop, RpcClient& client, const std::string& address) {
  RpcServer server(loop);
  server.register_method<proto::ScanRequest, proto::ScanResponse>(
      [&](const proto::ScanRequest& request, Responder<proto::ScanResponse> respond) {
        call_all(client, make_direct_calls(request.filters()), [respond = std::move(respond)]() mutable {
          proto::ScanResponse response;
          response.add_replies()->add_hits()->set_id(std::string(kPaddingBytes, ' '));
          respond(std::move(response));
        });
      });
  DRIFTLESS_CHECK(server.listen(address).has_value());
  wait_for_termination_signal();
  loop.stop();
}

std::vector<Call> plan_scan_calls(const Options& options) {
  if (options.relays.empty()) {
    return make_direct_calls(options.leaves);
  }
  std::vector<Call> calls = make_direct_calls(options.relays);
  for (size_t index = 0; index < options.leaves.size(); ++index) {
    calls[index % calls.size()].forwarded_addresses.push_back(options.leaves[index]);
  }
  return calls;
}

void send_rounds(EventLoop& loop, RpcClient& client, const Options& options) {
  const std::vector<Call> scan_calls = plan_scan_calls(options);
  const auto warm_up_count = static_cast<size_t>(kWarmUpSeconds * options.rounds_per_s);
  std::vector<double> latencies_ms(warm_up_count +
                                   static_cast<size_t>(options.duration_s * options.rounds_per_s));
  std::atomic<size_t> finished_count = 0;
  std::mt19937 random(std::random_device{}());
  const auto interval =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(1 / options.rounds_per_s));
  TimePoint scheduled_time = Clock::now();
  for (double& latency_ms : latencies_ms) {
    std::vector<std::string> fetched_leaves;
    std::ranges::sample(options.leaves, std::back_inserter(fetched_leaves),
                        static_cast<ptrdiff_t>(options.fetch_count), random);
    std::this_thread::sleep_until(scheduled_time += interval);
    loop.post([&, scheduled_time, fetch_calls = make_direct_calls(fetched_leaves)] {
      call_all(client, scan_calls, [&, scheduled_time, fetch_calls] {
        call_all(client, fetch_calls, [&, scheduled_time] {
          latency_ms = 1e3 * get_elapsed_seconds(scheduled_time);
          ++finished_count;
        });
      });
    });
  }
  while (finished_count < latencies_ms.size()) {
    std::this_thread::sleep_for(interval);
  }
  loop.stop();
  const std::span measured = std::span(latencies_ms).subspan(warm_up_count);
  std::ranges::sort(measured);
  fmt::print("p50 {:.1f} ms, p90 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", measured[measured.size() / 2],
             measured[measured.size() * 9 / 10], measured[measured.size() * 99 / 100], measured.back());
}

}  // namespace
}  // namespace driftless

int main(int argument_count, char** arguments) {
  using namespace driftless;
  Options options;
  CLI::App app("Measure the latency of a bare fan-out");
  app.add_option("--listen", options.listen_address, "Serve as a relay and a leaf on this HOST:PORT");
  app.add_option("--relays", options.relays, "HOST:PORT of each relay")->delimiter(',');
  app.add_option("--leaves", options.leaves, "HOST:PORT of each leaf")->delimiter(',');
  app.add_option("--fetch-count", options.fetch_count, "Leaves to call after the fan-out");
  app.add_option("--rate", options.rounds_per_s, "Rounds per second")->check(CLI::Range(1.0, 1e5));
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::Range(1.0, 3600.0));
  CLI11_PARSE(app, argument_count, arguments);

  if (!options.listen_address.empty()) {
    block_termination_signals();
  }
  EventLoop loop("fan-out");
  RpcClient client(loop);
  if (options.listen_address.empty()) {
    send_rounds(loop, client, options);
  } else {
    serve_calls(loop, client, options.listen_address);
  }
}
