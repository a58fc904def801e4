// Runs one scenario of the latency simulator.
#include <CLI/CLI.hpp>

#include "latency_simulator/run.h"

namespace driftless::latency {
namespace {

struct RunOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 3;
  double duration_s = 10;
  bool is_verbose = false;
};

void run_seeds(Scenario scenario, const RunOptions& options) {
  scenario.duration = Seconds(options.duration_s);
  for (scenario.seed = options.first_seed; scenario.seed < options.first_seed + options.seed_count;
       ++scenario.seed) {
    const Recorder result = run_scenario(scenario);
    fmt::print("seed {}: {}\n", scenario.seed, result.format_summary());
    if (options.is_verbose) {
      fmt::print("{}\n", result.format_details(scenario.duration));
    }
  }
}

void add_milliseconds_option(CLI::App& command, const std::string& name, auto& duration) {
  command
      .add_option_function<double>(
          name, [&duration](double value) { duration = std::chrono::round<Duration>(1ms * value); },
          "As on a gateway")
      ->check(CLI::NonNegativeNumber);
}

void add_scenario_command(CLI::App& app, const std::string& name, const Scenario& defaults,
                          const RunOptions& options) {
  CLI::App& command = *app.add_subcommand(
      name, fmt::format("Simulate {} shards on {} nodes", defaults.shard_count, defaults.node_count));
  const auto scenario = std::make_shared<Scenario>(defaults);
  const std::map<std::string, Fault> faults{{"write-burst", Fault::kWriteBurst},
                                            {"lost-node", Fault::kLostNode},
                                            {"lost-zone", Fault::kLostZone},
                                            {"cut-off-node", Fault::kCutOffNode},
                                            {"slow-node", Fault::kSlowNode},
                                            {"lost-gateway", Fault::kLostGateway},
                                            {"slow-gateway", Fault::kSlowGateway},
                                            {"storm", Fault::kStorm},
                                            {"return", Fault::kReturn}};
  command.add_option("--fault", scenario->faults, "Begins after a tenth of the duration")
      ->transform(CLI::CheckedTransformer(faults));
  command.add_option("--rate", scenario->traffic.searches_per_s, "Searches per second")
      ->check(CLI::PositiveNumber);
  command.add_option("--k", scenario->traffic.k, "Of every search")->check(CLI::Range(1, 100));
  command
      .add_option_function<double>(
          "--byte-cost-ns",
          [scenario](double value) {
            scenario->environment.byte_cost = scenario->environment.socket_byte_cost = 1ns * value;
          },
          "Of the network path, and again of the thread that sends or receives")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--drifted-shards", scenario->drifted_shard_count, "Of the faults storm and return");
  command.add_option("--nodes", scenario->node_count, "All nodes")->check(CLI::Range(3, 100000));
  const std::map<std::string, Balancing> balancings{{"random", Balancing::kRandom},
                                                    {"fewest-open", Balancing::kFewestOpen},
                                                    {"latency", Balancing::kByLatency}};
  command.add_option("--balancing", scenario->balancing, "How clients choose a gateway")
      ->transform(CLI::CheckedTransformer(balancings));
  command.add_flag("--client-hedges", scenario->has_client_hedges,
                   "With --balancing latency, clients repeat stalled searches on a second gateway");
  command
      .add_option("--gateway-contention", scenario->gateway_contentions,
                  "Of each gateway's host; the mean is 1")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  command
      .add_option_function<double>(
          "--core-wakeup-ms",
          [scenario](double value) { scenario->environment.mean_core_wakeup_delay = 1ms * value; },
          "Mean wait of an idle core for its host")
      ->check(CLI::NonNegativeNumber);
  command.add_flag_callback(
      "--no-fence", [scenario] { scenario->has_fence = false; },
      "Nodes answer without a peer's confirmation");
  command.add_flag("--floors", scenario->has_floors, "Scans fence only below the epoch floors");
  command.add_option("--node-cores", scenario->node_core_count, "Cores of each node")
      ->check(CLI::PositiveNumber);
  command
      .add_option_function<double>(
          "--query-cost-factor", [scenario](double factor) { scenario->scan_costs.query *= factor; },
          "Scales each query's own work in the scan")
      ->check(CLI::PositiveNumber);
  command
      .add_option_function<double>(
          "--warmup", [scenario](double seconds) { scenario->warm_up = Seconds(seconds); },
          "Unmeasured seconds")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--ramp", scenario->initial_rate_share, "The share of --rate at which the warm-up begins")
      ->check(CLI::Range(0.01, 1.0));
  command.add_option("--gateways", scenario->gateway_count, "All gateways")->check(CLI::PositiveNumber);
  command.add_option("--gateway-cores", scenario->gateway_core_count, "Cores of each gateway")
      ->check(CLI::PositiveNumber);
  command.add_option("--max-spare-texts", scenario->search.max_spare_text_count, "As on a gateway");
  command.add_option("--hedge-budget", scenario->search.hedge_budget_ratio, "As on a gateway");
  add_milliseconds_option(command, "--batch-interval-ms", scenario->search.batch_interval);
  add_milliseconds_option(command, "--batch-delay-ms", scenario->search.delay_per_request);
  command.add_flag_callback(
      "--data-center", [scenario] { scenario->environment = kDataCenter; },
      "An ordinary network instead of tunnels");
  command
      .add_option_function<double>(
          "--jitter-ms", [scenario](double value) { scenario->environment.mean_jitter = 1ms * value; },
          "Mean random delay of a message")
      ->check(CLI::NonNegativeNumber);
  command.callback([scenario, &options] { run_seeds(*scenario, options); });
}

}  // namespace
}  // namespace driftless::latency

int main(int argc, char** argv) {
  namespace latency = driftless::latency;
  latency::RunOptions options;
  CLI::App app("Simulates the latency of searches");
  app.require_subcommand(1)->fallthrough();
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "The number of seeds")->capture_default_str();
  app.add_option("--duration", options.duration_s, "Measured seconds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("-v", options.is_verbose, "Print stages, message rates and utilization");
  for (const auto& [name, scenario] : latency::get_scenarios()) {
    latency::add_scenario_command(app, name, scenario, options);
  }
  CLI11_PARSE(app, argc, argv);
  return 0;
}
