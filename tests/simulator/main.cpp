// Runs a range of simulator seeds in parallel, or replays one with a trace.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>
#include <vector>

#include "simulator/random_run.h"

namespace {

// Printed if an assertion of the production code aborts the process.
thread_local std::string abort_message;

void print_abort_message(int /*signal_number*/) {
  [[maybe_unused]] const ssize_t size = write(STDERR_FILENO, abort_message.data(), abort_message.size());
}

}  // namespace

int main(int argc, char** argv) {
  using driftless::simulator::FaultSet;
  using driftless::simulator::RunResult;
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned thread_count = std::thread::hardware_concurrency();
  int trace_level = 0;
  FaultSet fault_set = FaultSet::kLoseDisks;
  driftless::simulator::OptionalFaults optional_faults;
  CLI::App app("Runs the replication simulator");
  app.add_option("--seed", first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", seed_count, "The number of seeds")->capture_default_str();
  app.add_option("--threads", thread_count, "The number of threads")->check(CLI::PositiveNumber);
  app.add_flag("-v", trace_level, "Trace faults and configurations; -vv traces messages too");
  app.add_flag_callback(
      "--declare-lost", [&] { fault_set = FaultSet::kDeclareLostDisks; },
      "Let the operator declare some of the lost disks");
  app.add_flag_callback(
      "--restore-etcd", [&] { fault_set = FaultSet::kRestoreEtcd; },
      "Restore etcd from old snapshots and set clocks back, instead of restoring old disks");
  app.add_flag("--damage-databases", optional_faults.has_damaged_databases,
               "Also damage the databases of nodes");
  app.add_flag("--relay-heartbeats", optional_faults.has_relayed_heartbeats,
               "Let nodes that reach no controller send their heartbeats through other nodes");
  app.add_flag("--suspend-repairs", optional_faults.has_suspended_repairs,
               "Also move replicas to nodes whose repairs are suspended");
  app.add_flag("--repeat-declarations", optional_faults.has_repeated_declarations,
               "Also declare lost nodes again while they catch up")
      ->needs("--declare-lost");
  app.add_flag("--unfenced-scans", optional_faults.has_unfenced_scans,
               "Also search without fences, and let the floor shard fail");
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGABRT, print_abort_message);

  std::atomic<uint64_t> next_seed = first_seed;
  std::mutex mutex;
  RunResult total;
  uint64_t failure_count = 0;
  const auto run_seeds = [&] {
    for (uint64_t seed = next_seed++; seed < first_seed + seed_count; seed = next_seed++) {
      abort_message = fmt::format("seed {}: aborted\n", seed);
      const RunResult result = driftless::simulator::run_seed(seed, trace_level, fault_set, optional_faults);
      const std::lock_guard lock(mutex);
      total.statistics += result.statistics;
      total.event_count += result.event_count;
      if (!result.violation.empty()) {
        ++failure_count;
        fmt::print(stderr, "seed {}: {}\n", seed, result.violation);
      }
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (auto& thread : threads) {
    thread = std::jthread(run_seeds);
  }
  threads.clear();

  const auto& statistics = total.statistics;
  fmt::print(
      "seeds={} failures={} events={} writes={} reads={} repeated_scans={} epochs={} truncations={} "
      "snapshots={} lost_disks={} "
      "membership_changes={} restored_indexes={} unfenced_reads={} unstable_reads={}\n",
      seed_count, failure_count, total.event_count, statistics.write_count, statistics.read_count,
      statistics.repeated_scan_count, statistics.epoch_count, statistics.truncation_count,
      statistics.snapshot_count, statistics.lost_disk_count, statistics.membership_change_count,
      statistics.restore_count, statistics.unfenced_read_count, statistics.unstable_read_count);
  return failure_count == 0 ? 0 : 1;
}
